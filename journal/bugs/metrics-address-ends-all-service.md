# A host's address in a gateway's `metrics` ends all service

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With `metrics = "10.1.0.N:9741"` and a reload, all three keepaliveds dropped the next hop. Clients went on only while their ARP entries lasted.
`status`, `doctor` and `/health` saw nothing wrong. With `"0.0.0.0:9741"` clients were served. 0.5.0 does the same.

**Cause.** The listener leaves loopback, where the example keepalived.conf asks. The warning of `targets` still invites this.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is to listen on loopback too, at the same port.

**Test.** None yet.
