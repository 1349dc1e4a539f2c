n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
C=$(realpath ../candidate); d() { timeout 110 $C/diag.py $C build/understudy "$@" 2>&1 | tail -3 | cut -c1-330; }
case $n in
0) d hot mem 50;;
1) d hot mem 50; d hot mem 32 one; d hot mem 45 crashes; d twice mem 15 crashes;;
2) d redis mem 45;;
3) df -h /var/tmp | tail -1; for y in 0 2; do echo $y > /tmp/cuts-yield; TAG=y$y d hot disk 45; done; echo 0 > /tmp/cuts-sync; TAG=nosync d hot disk 45; rm /tmp/cuts-*;;
4) true;;
5) d redis mem 45; d redis mem 30 crashes;;
esac
