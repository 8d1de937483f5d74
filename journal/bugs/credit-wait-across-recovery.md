# A wait for a credit succeeded for another transfer

Models found this, by independent tests of cases that the manual and a review suggested. `postCredit` completed for a transfer that a recovery had lost, and for a held credit
whose replay had another pair number.

The client checked its transfer again only if its cached metadata showed a recovery when the wait began, and it compared only the offset. Sessions and HTTP never checked.
The source's answer now says whether it has ever lost history. If so, both interfaces confirm afterwards that the transfer has that pair number, which costs one more read on such shards.

The two tests `RepeatedRecoveryTest.wait*` show it for keyed transfers in Java, as does `tools/reproductions/run` with `lost-transfer-reported-as-credited` and
`post-credit-trusts-pair-number-from-before-restore`. The HTTP case needs a recovery within its wait of one second, and was not reproduced.
