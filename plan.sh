n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
d() { timeout 100 ./diag.py $PWD build/understudy "$@" 2>&1 | tail -3 | cut -c1-380; }
t() { bench/table "$@" --no-bare --seconds 4 --warm-up 2 2>&1 | grep "diod's\|FAILED" | cut -c1-110; }
t upload-memory download-memory
[ $((n%2)) = 0 ] && exit
touch /tmp/k-plain; echo plain; t upload-memory; rm /tmp/k-plain
case $n in
1) d twice mem 5 crashes; d hot mem 30 crashes;;
3) touch /tmp/k-age; TAG=age d hot disk 40; rm /tmp/k-age; d hot disk 40;;
5) bench/table hot-memory --long-seconds 70 2>&1 | tail -2;;
esac
