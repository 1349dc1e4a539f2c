# Beside etcd and GlusterFS

**Problem.** An earlier trial had our durable writes equal to etcd's and GlusterFS's, from scripts that nobody else could run. The aim was half their time.

`bench/peers` runs each store on three machines of a lab, from Debian 12's packages and with default settings. One client writes and reads, and the stores take turns. It speaks each protocol directly: a gRPC library
in Python would add its own time to etcd's. The peers get their best case. etcd's client talks to the leader, GlusterFS is mounted on the client's machine, and neither encrypts.

These are the medians of six turns in three runs, at commit 4e821399, on 32 virtual Zen 3 cores with one disk: `bench/peers --turns 2 --seconds .7`.

| ms | Write | Its range | Read |
|---|--:|---|--:|
| Redis under Understudy, 1 KiB | 1.14 | 1.01-1.21 | 1.13 |
| With `poll` | 0.62 | 0.56-0.66 | 0.62 |
| etcd 3.4 | 1.13 | 1.05-1.22 | 0.68 |
| diod under Understudy, a save of 16 KiB | 9.6 | 9.1-10.3 | 4.5 |
| With `poll` | 5.2 | 5.1-5.9 | 2.6 |
| diod on GlusterFS 10.3 | 11.2 | 10.3-12.0 | 1.5 |
| GlusterFS's own mount | 9.8 | 9.2-10.7 | 1.5 |

With `poll`, a put takes 55% of etcd's time, and a save 47% of GlusterFS's through the same server. Without it we are level with both, so half is **missed** there.

A save is eight requests and a read four, and each is a commit here, since the log does not know which of them change anything. That is why a read takes three times GlusterFS's. Answering reads without a commit would need
the server's help, or a promise weaker than that no reply is ever contradicted.
