bench_flags+=(--warmup 0s --duration 3s)
open_loop_flags+=(--burst-factor 3 --burst-start 1s --burst-duration 1s)
