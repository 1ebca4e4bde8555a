# The page kills a region after 20 s.
bench_flags+=(--duration 35s)
