# A node loaded a renewed certificate that its peers refuse

A model found it, by an independent test of the operator's tools. Every node loaded a certificate without `OU=node` and reported nothing. The cluster stopped at its next reconnects.

A node checked its own certificate's chain and host, but not its subject. It now applies the rule of the peer port to it, keeps the previous certificate, and says why. At start-up it exits.

`ListenerSecurityTest` fails without the fix. On processes: `tools/reproductions/run renewal-without-node-role-stops-cluster`.
