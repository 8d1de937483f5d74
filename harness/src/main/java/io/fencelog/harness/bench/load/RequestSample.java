package io.fencelog.harness.bench.load;

import io.fencelog.api.Verdict;
import io.fencelog.harness.bench.workload.Workload;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A bounded sample of the verdicts of settled requests: a uniform reservoir over all of them, or the most recent ones. Thread-safe. */
final class RequestSample {
    private static final int RESERVOIR_CAPACITY = 1 << 18;
    private static final int RECENT_CAPACITY = 10_000;

    private final Workload.ResolveAge age;
    private final AtomicReferenceArray<Verdict> requests;
    private final AtomicLong addedCount = new AtomicLong();

    RequestSample(Workload.ResolveAge age) {
        this.age = age;
        requests = new AtomicReferenceArray<>(age == Workload.ResolveAge.RECENT ? RECENT_CAPACITY : RESERVOIR_CAPACITY);
    }

    void addRequest(Verdict verdict) {
        long index = addedCount.getAndIncrement();
        if (index >= requests.length()) {
            index = age == Workload.ResolveAge.RECENT
                    ? index % requests.length()
                    : ThreadLocalRandom.current().nextLong(index + 1);
        }
        if (index < requests.length()) {
            requests.lazySet((int) index, verdict);
        }
    }

    /** Returns the verdict of a random request, or null if none has been added. */
    @Nullable
    Verdict sampleRequest(RandomGenerator random) {
        int count = (int) Math.min(addedCount.get(), requests.length());
        return count == 0 ? null : requests.get(random.nextInt(count));
    }
}
