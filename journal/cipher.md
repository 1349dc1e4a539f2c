# Whose AES-GCM runs under TLS

**Problem.** An uploaded byte passes the cipher six times, and that was 40% of a lane's time. Debian 12's OpenSSL 3.0 does not use VAES, the wide AES instructions of Intel's processors since Ice Lake and AMD's since Zen 4.
An earlier trial, with records of its own, gained a quarter in bulk. But the links are to stay TLS, and to talk to nodes of 0.5.0.

## Options

One record, encrypted in place on one core of a busy Intel machine. Each is the best of five timings of the thread's own processor time.

| Library | 16 KiB, GB/s | 256 bytes, ns | |
|---|--:|--:|---|
| OpenSSL 3.0 (Debian 12) | 4.3 | 329 | |
| OpenSSL 3.5 (the series of Debian 13; conda-forge's build) | 10.5 | 152 | **Used there.** To bring it along to Debian 12 would make its security updates our job |
| GnuTLS 3.7 | 4.2 | 154 | No gain, for a rewrite |
| libgcrypt 1.10 | 5.1 | 122 | Too little |
| intel-ipsec-mb 1.3, called directly | 13.6 | 51 | **Used on Debian 12,** from its archive |
| Kernel TLS | | | Not timed: the test machines' kernels lack it. Debian 12's has no VAES for GCM, and cannot change a session's keys |

intel-ipsec-mb sits behind an OpenSSL provider of about 200 lines, which offers that one cipher. OpenSSL still makes the records, the nonces and the key updates, so the bytes on the wire are the same.
The provider takes only the calls of a TLS 1.3 record, in their order. It is compiled only beside an OpenSSL before 3.1, so it can be deleted with the support for Debian 12.
It is loaded only on processors with the wide instructions: elsewhere it gains nothing, and Debian builds it without code for those that have no AES instructions at all.

**It does nothing on Zen 3,** which has VAES only for 256 bits. intel-ipsec-mb 1.3 has no GCM of that width. We learned it from the benchmark: upload went from 795, 775 and 788 MB/s to 827, 781 and 849,
and download from 1,645, 1,610 and 1,649 to 1,637, 1,643 and 1,752. The machine was a Zen 3, where the provider is not loaded. So those differences are noise, or the sooner entries of the same build.
