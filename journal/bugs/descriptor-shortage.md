# A shortage of file descriptors closed a transport

A model found it, by an independent test of the clients. While no node was connected, the application briefly used up its descriptors. The I/O thread ended, and every later call failed.

Dialing a known node handled the failure to open a socket, but dialing the configured servers did not. Both now use one method, and try again.
The failure is logged after the next connection, since a logger may need a descriptor itself. It costs nothing.

`DescriptorShortageTest` fails without the fix. On processes: `tools/reproductions/run descriptor-shortage-closes-transport`.
