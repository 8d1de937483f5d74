# Chunks of the default size never enlarged a backup's window

A model found it by reading the code. `FetchWindow` grew only after a chunk of 512 KiB, but `chunkBytes` is 256 KiB, so a window could stay at two
after one slow fetch. A chunk of 128 KiB or more now counts if it arrives at the same rate, 512 KiB per second. The effect on a backup's duration was not measured.

Test: `FetchWindowTest`.
