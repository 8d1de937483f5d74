package io.fencelog.node.flow;

/** Each slot's share of the cost of the recent successful calls. Later answers weigh more, so that an answer updates only its own slot. */
final class AnswerShares {
    private static final double MAX_WEIGHT = 1e100;

    private final double[] weightsBySlot;
    private double totalWeight = 1;

    AnswerShares(int slotCount) {
        weightsBySlot = new double[slotCount];
    }

    /** The earlier answers lose about two thirds of their share over the next {@code horizonBytes}. */
    void recordAnswer(int slot, int costBytes, long horizonBytes) {
        double weight = totalWeight * costBytes / (double) horizonBytes;
        weightsBySlot[slot] += weight;
        totalWeight += weight;
        if (totalWeight > MAX_WEIGHT) {
            for (int index = 0; index < weightsBySlot.length; index++) {
                weightsBySlot[index] /= totalWeight;
            }
            totalWeight = 1;
        }
    }

    /** The shares of all slots add up to at most 1. */
    double getShare(int slot) {
        return weightsBySlot[slot] / totalWeight;
    }
}
