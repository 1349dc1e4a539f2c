# One pool on separate machines

**The question.** The fleet is to run as 16 pools, with three groups on every three machines. Can one such pool carry its share
(25,000 connections, 128 MB/s in), and keep every pause under 1.5 s through all five faults? And how large must its machines be?
One machine cannot say: eight mean groups take all its cores, its network has no limit, and no machine there fills up when it inherits
a second primary. The smallest cluster that answers it is the pool itself: nine replica machines and four client machines.
