# Open: a large revocation list on one delayed node makes the others refuse calls while they fetch it

A model found this in an independent test of related fixes. `Sockets.lacksRevocations` also stops nodes that were serving.

Expected failure: `revocations-of-one-node-stop-majority`.
