# A client stayed connected to a revoked node

The manual admitted it, and a model listed it as a bug. A Java client read its revocation list only when it opened a connection.

It now reads its TLS files every second, off the I/O thread, which is the cost. The existing check of open connections then closes the node's at its next read or write.

`RevokedNodeTest` fails without the fix.
