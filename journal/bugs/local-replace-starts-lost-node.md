# A local node change started a lost node

A model found this in a test of the commands. After a recovery, `node replace 3` of a local cluster started lost node 3 and failed.

`NewNodeOptions` took the node with the highest ID for an interrupted join whenever it was placed but no voter. A lost node is in that state too.
A replacement now resumes only with a node that is not registered. `node add` cannot tell the two cases apart if that node is stopped, so it then asks for the ID.

Test: `AdministrationCommandsTest.choosesNoLostNodeAsTheNewNode`. Script: `tools/reproductions/run local-replace-starts-lost-node`.
