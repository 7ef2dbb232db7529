n=$(cat n 2>/dev/null || echo 0); echo $((n+1)) > n; T=".venv/bin/python -m benchmarks.link_trials"; A=a=512
case $n in
0) grep -m1 'cpu family' /proc/cpuinfo; $T --runs 2 --round $A $A,c=4 $A,lanes=8 $A,lanes=1 $A,stripe=2048 $A,stripe=8192 $A,c=4,lanes=8,record=1024;;
1) $T --runs 4 --broadcast - $A lanes=2 $A,chunk=4 $A,chunk=4,lanes=2;;
2) $T --mbit 10000 --runs 6 --broadcast - $A --trace -; .venv/bin/python -m benchmarks.main_job --layout 16x2 --runs 3 | tail -n 12 | cut -c1-170;;
esac
