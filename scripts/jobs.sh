# Runs commands side by side, for the scripts that source this. Each job has a process group of its own, so that it can be
# ended whole, and its output is printed in one piece.
# shellcheck shell=bash

job_logs=$(mktemp -d)
declare -A job_ids
trap 'for pid in "${job_ids[@]}"; do kill -- "-$pid" 2>/dev/null || true; done; rm -rf "$job_logs"' EXIT

step() { printf '\n== %s (at %d min %02d s)\n' "$*" $((SECONDS / 60)) $((SECONDS % 60)); }

# start NAME COMMAND... starts a job.
start() {
  set -m
  timed "${@:2}" </dev/null >"$job_logs/$1" 2>&1 &
  set +m
  job_ids[$1]=$!
}

timed() {
  local TIMEFORMAT='It took %0R s, and %0U s of processor time.'
  time "$@"
}

# start_idle NAME COMMAND... starts one at the lowest priority, on whatever cores are left idle. That is for a job with no
# deadline on a real clock, which a busy machine cannot fail.
start_idle() { start "$1" nice -n 19 "${@:2}"; }

# finish NAME... waits for some jobs and prints their output. It then fails if any of them failed.
finish() {
  local name status failed=()
  for name in "$@"; do
    status=0
    wait "${job_ids[$name]}" || status=$?
    unset "job_ids[$name]"
    step "$name"
    cat "$job_logs/$name"
    ((status == 0)) || failed+=("$name")
  done
  ((${#failed[@]} == 0)) || { printf '\nFailed: %s\n' "${failed[@]}" && return 1; }
}
