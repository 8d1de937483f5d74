package io.fencelog.harness.chaos;

import io.fencelog.harness.bench.workload.Transfer;
import io.fencelog.harness.cluster.LocalCluster;
import io.fencelog.storage.file.FileName;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Inspects and damages the data directory of one node of a temporary cluster. */
record DataFiles(Path directory) {
    private static final int SEARCH_BYTES = 32;

    static DataFiles of(LocalCluster cluster, int nodeId) {
        return new DataFiles(cluster.readConfig().getNode(nodeId).dataDirectory());
    }

    /** Lists the files of these kinds that hold data of {@link Scenario#SHARD}. */
    List<Path> listFiles(FileName.Kind... kinds) {
        return listAllFiles().stream()
                .filter(file -> {
                    FileName name = FileName.parse(file.getFileName().toString());
                    return name != null
                            && List.of(kinds).contains(name.kind())
                            && (!name.isReplicaFile() || name.getShard() == Scenario.SHARD);
                })
                .toList();
    }

    /** Returns a byte of the first copy of {@code transfer} in each file of these kinds. The node must not be running. */
    List<Position> findTransfer(Transfer transfer, FileName.Kind... kinds) {
        String bytes = selectVerbatimBytes(transfer.payload());
        List<Position> positions = new ArrayList<>();
        for (Path file : listFiles(kinds)) {
            try {
                int index = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(bytes);
                if (index >= 0) {
                    positions.add(new Position(file, index));
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + file + ": " + e, e);
            }
        }
        return positions;
    }

    /** Compression changes the start of a payload and omits runs of zeros, so this takes random padding between two zeros. */
    private static String selectVerbatimBytes(byte[] payload) {
        String padding = new String(payload, payload.length / 2, SEARCH_BYTES, StandardCharsets.ISO_8859_1);
        return Arrays.stream(padding.split("\0", -1))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow();
    }

    /** Copies every file into the new directory {@code target}. */
    void copyFiles(Path target) throws IOException {
        Files.createDirectory(target);
        for (Path file : listAllFiles()) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }

    private List<Path> listAllFiles() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e, e);
        }
    }

    /** One byte of a file. */
    record Position(Path file, long byteIndex) {
        void flipBit() throws IOException {
            try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
                access.seek(byteIndex);
                int value = access.readByte();
                access.seek(byteIndex);
                access.writeByte(value ^ 1);
            }
        }
    }
}
