#!/bin/bash
n=$(cat /tmp/thread-n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/thread-n
export PATH=/usr/bin:$PATH
p() { python3 bench/prof.py "$@" 2>&1 | grep -v "^20" | sed 's/understudy/u/g; s/ (≤[0-9.]*)//g'; }
O=.,XF=0,XGW=0
case $n in
0) p upload 5 all stages $O;;
1) p upload 5 all stages $O,XR=50;;
2) p upload 5 $O,XREST=0 $O,XW=4 . $O,XG=100;;
3) p mean 4 disk $O .,XF=0 .,XGW=0 . .,XF=80;;
4) p mean 4 disk all stages $O .;;
5) p mean 4 disk .,XF=0 .,XGW=0 .,XF=80 .,XF=80,XGW=0 .,XF=0,XG=200;;
6) WU=4 p hot 5 $O,XP=111,PRI=1 .,XP=111,PRI=1 .,XP=103;;
7) WU=4 p twice 5 $O,XP=111,PRI=1 .,XP=103,PRI=1;;
8) p crowd 6 all stages $O,XV=100000;;
9) p crowd 6 $O $O,XV=25,XL=30 $O,XB=60;;
10) p redis 4 $O,PRI=1 . $O,XR=50;;
*) ;;
esac
