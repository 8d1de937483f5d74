# What a generation keeps

## Problem

[Generations](generations.md) kept a survivor's uncommitted tail, unless it had proposed that tail itself and then stepped down. A follower of such a leader had
no mark, so a recovery from it committed a request that the lost majority had answered as never.

## Decision

A false `HISTORY_LOST` costs a replay, and a false commit pays twice. So `KeptPrefix` keeps only what a survivor knows to be committed, or a majority of the voters
store. The planner computes one index for both the online and the offline command. The marks of the tail are gone, and nothing logs `MarkUncommitted`.

| Rejected | Why |
| --- | --- |
| Only the known commit index | It is stored every 100 ms, so a copy of a crashed cluster would lose its last acknowledged writes |
| Comparing only the ends of the logs | A voter with a conflicting tail still stores the acknowledged entries before it. Status now lists the last index of each term after the commit index |
| A majority of the latest voters | Two of three voters commit an entry. After an uncommitted promotion, they are two of four |

The offline command used to report a commit index of 0. It now reads the stored marks into the same `RaftLog` as a node does.

## A wrong guess

I took storage on a majority as evidence from before the loss. It is not: three emptied or restored voters have forgotten the later term, and accepted the tail of a leader
that woke from a pause. The never verdict became committed in all four variants of that test, although 500 random seeds had reversed none.

Not counting voters with `DiskTrust.LOST` would miss the restored copies, and the survey cannot tell when an entry arrived. So an untrusted follower stores no
uncommitted entry until its leader has committed one without it. Its acknowledgements never counted, so no commit waits. Refusing such entries for good would
send most entries twice during a long catch-up.

## Figure 8

An entry of an earlier term can be on a majority and still be replaced (Raft's figure 8). A directed test copied all nodes at that moment, and the copy committed a request
that the original then answered as never.

| Option | Result |
| --- | --- |
| Drop an entry if a survivor's log has a later term without it | Misses the conflicting leader if that node is lost, was copied earlier, or stores its fence after the copy |
| Count only voters whose current term is the entry's | A failed election before the crash would drop acknowledged writes |
| Send earlier terms' entries only with the fence | Two voters with the fence and one without still form a majority that can be overruled |
| **Store which entries arrived after their term** | Chosen. A majority that stored an entry in its own term is Raft's commit rule, so it is both necessary and sufficient |

The hard state gets one `LateSuffix` per such term, written before its first entry. A healthy cluster writes none.

Two variants are undecidable, because an acknowledged and a replaceable entry leave the same bytes:

- Releases before 0.5.0 wrote no marks. Their entries count as stored in their own term, which keeps every acknowledged write.
- A voter that acknowledged an entry, lost its disk and fetched the entry again in a later term looks like one that never acknowledged it. If the majority needs that
  voter, and no survivor knows of the commit, the request gets `HISTORY_LOST`.
