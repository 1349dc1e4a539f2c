# A connection between two groups hung when both failed over together

Status: fixed

**Found by** a model tester, after a power loss while data flowed both ways. Both groups were "protected".

**Cause.** A new primary sends from the last logged acknowledgment, which is behind what the peer has. TCP ignores the acknowledgment in such an old segment.
With both ends behind, neither learnt where the other was. Both also withheld their answers to each other's stall probes, for a second.

**Fix.** A new primary takes an acknowledgment from a near, old segment, if it covers inherited output and no gateway held it. A peer's probe counts as the answer to ours.
Numbering bare segments from the end of all output lost on paper: that may lie beyond the peer's window.

**Tests.** `Takeover.APeerThatIsAlsoBehindShowsWhereItIs`, `Stall.APeersOwnProbeIsAsGoodAsAnAnswer`.

**Cost.** Until inherited output is acknowledged, a blind forger's range of sequence numbers is 4 MiB wider.
