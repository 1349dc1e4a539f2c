n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
C=$(realpath ../candidate); d() { timeout 100 $C/diag.py $PWD build/understudy "$@" 2>&1 | tail -3 | cut -c1-330; }
case $n in
0) d hot mem 45;;
1) d hot mem 45; d hot mem 30 one; d twice mem 10 crashes;;
2) d redis mem 45;;
3) for y in 0 2; do echo $y > /tmp/cuts-yield; TAG=y$y d hot disk 40; done; rm /tmp/cuts-*;;
4) true;;
5) d redis mem 45; d redis mem 25 crashes;;
esac
