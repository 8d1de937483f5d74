# A follower without space fetched the same snapshot many times a second

A model noticed it in an independent test of full disks. A leader offers a trim to a full follower as a snapshot, and repeats the offer until it is installed.
At zero free space, the follower downloaded that snapshot, dropped its bytes, rejected the file and started again: 98 times in about 10 s of a simulation.

After a rejected file, the next fetch now waits for 0.5 s, and that time doubles up to 10 s. A snapshot that a majority needs does not wait.

Cost: a follower that no majority needs catches up as much as 10 s after it has space again.

`DiskReserveScenarioTest.followerWithoutSpaceRetriesASnapshotAtGrowingIntervals` failed without the fix. There is no script.
