# `TransferEngine` had funded payments refused

A model found it, by an independent test of the clients. A line that spent what the previous line had paid from another shard sometimes got `INSUFFICIENT_FUNDS`, which used up its payment ID.

The example did not wait for credits. It now does, at the cost of that wait per line. A held or missing credit stops the file, with a message, until it is paid.

`TransferEngineTest.lineSpendsWhatThePreviousLinePaid` fails without the fix. On processes: `tools/reproductions/run transfer-engine-refuses-funded-payments`.
