# Open: long client IDs take more than a quarter of the state limit

A model measured this in an independent test of the clients. With IDs of 64 characters, one identity's quota took 33% of the limit. One or two such identities locked nobody out, but the third reached the 90% at which all new IDs are refused.

The quota is a count, and `StateLimit` sizes it for IDs of about 40 characters. The state limit itself counts the true length, so the heap is not at risk.

The code is unchanged. A quota in bytes would refuse an application with long IDs at about three quarters of the count that the manual of 1e01aa45 gave it, and IDs are never deleted.
That manual's two statements, the count and the quarter, cannot both hold for such IDs. The count stays, and the README lists the excess as a known issue. No test shows it.
