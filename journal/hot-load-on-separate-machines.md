# Half the hot load on separate machines

**A further question,** for four machines: every few seconds the gateway's packets wait 130 to 230 ms, while no replica sees a pause. Is that its link's TCP, or are we not reading the link?
