# Data connections, and the trial of QUIC

## Question for several hosts

On real packets with 75 ms each way, with and without 0.5% loss: do separate TCP connections or QUIC carry file data better, and at what
cost in CPU and in the delay of small messages? The devnet delays bytes above TCP, so it has no slow start, send buffer or loss. A packet
delay in user space on one loaded machine is itself the bottleneck at about 70 MB/s.
