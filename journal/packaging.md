# Packaging the client

Spring Boot 3 manages Netty down to 4.1, which lacks the client's event loop classes, and Agrona 2 needs `--add-opens`. Agrona 1's
buffers call `sun.misc.Unsafe`, which a JVM may deny.

| option | result |
| --- | --- |
| Use only the API that Netty 4.1 and 4.2 share | Rejected. The next version breaks it again, and Agrona remains |
| Rewrite the transport on plain NIO | Rejected. It would duplicate framing and TLS |
| Shade in `protocol` | Rejected. Every other module would have to import relocated names |
| Relocate all of `protocol` into the client | Rejected. `ClusterAdmin` and the embedded cluster share its message types |
| Relocate the libraries, and the protocol classes that use them, into the client | Chosen. The jar has 3.9 MB, and its coordinates stay |

The embedded cluster is the whole server, and the project's own tools use it beside the plain server classes. So its shaded form is
a separate artifact, of 10 MB, which took 6 s to build beside other modules. The launcher's build skips shading.

Relocation does not help with `Unsafe`. SBE's generated codecs call ten accessors, which `ByteBufMemory` now forwards to Netty's
buffer. Netty works without `Unsafe`.

That costs 14 to 21 ns per small message. In one run of `CodecBenchmark` on a shared machine, `Append` went from 121 to 142 ns,
`Applied` from 94 to 108 ns, and `AppendReply` from 67 to 84 ns.
