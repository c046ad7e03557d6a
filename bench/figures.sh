#!/bin/sh
# Repeats the rows of docs/performance.md, one drill at a time, and prints a line of figures for each. Needs jq and xz.
# Usage, from the repository's root: bench/figures.sh [CASE...]
#
# A case is a scenario in bench/scenarios, "synthea" or "charts". With none, it runs the usual ones at Ridgeback's
# size, which takes about an hour and a half. These may be set:
#
#   SEEDS     the seeds to run each case on
#   LIFEBOAT  a binary to measure in place of this tree's
#   SITES     a folder in which to keep prepared sites, at 4 GB each for every binary
#   SYNTHEA   the file of event lines for that case, compressed with xz
#   OUT       a folder in which to keep each drill's report and log
#   LIMIT_S   the seconds after which a drill is stopped
set -eu
[ $# -gt 0 ] || set -- ridgeback-wifi ridgeback killed-halfway no-limit usb-copy restart restart-at-once night thin slow-channel ordinary-day charts

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
: "${SEEDS:=7001 7002 7003}" "${OUT:=$work}" "${LIMIT_S:=3600}"
mkdir -p "$OUT"
if [ -z "${LIFEBOAT:-}" ]; then
	LIFEBOAT=$work/lifeboat
	go build -o "$LIFEBOAT" ./cmd/lifeboat
fi

figures='
def n: if . == null then "-" elif . >= 100 then round else (. * 100 | round) / 100 end;
[.state, "day", (.routine_air_share, .safe_p99_ms | n)]
+ [select(.chart_reads) | "chart", (.chart_read_p99_ms | n), .chart_reads]
+ [.rebuilds[]? | "s", (.settled_s, .rebuild_s, .charts_in_use_s, .essentials_s, .all_phones_s, .backlog_safe_s, .term_open_s, .floor_s | n),
   "air", (.air_bytes / 1e6, .air_over_reference, .fetched_bytes / 1e6 | n), "p99", (.write_p99_ms, .all_stamped_p99_ms, .all_safe_p99_ms | n),
   "srv", (.server_cpu_s, .server_peak_mib | n), "n", .events]
+ [select(.notes) | "notes", (.notes | length)] | join(" ")'

# drill NAME SEED ARGUMENT... prints the verdict and figures of one drill.
drill() {
	run=$1-$2 seed=$2 verdict=PASS
	shift 2
	timeout -k 20 "$LIMIT_S" "$LIFEBOAT" drill --json --seed "$seed" --site "${SITES:-$work/sites}" "$@" \
		>"$OUT/$run.json" 2>"$OUT/$run.log" || verdict=FAIL failed=1
	echo "$run $verdict $(jq -r "$figures" "$OUT/$run.json")"
}

charts() {
	go test ./internal/api -run '^$' -bench Reads/chart -cpu 2 -benchtime 5s -timeout "${LIMIT_S}s" >"$OUT/charts.log" || failed=1
	awk '/p99-ms/ { sub(/.*\//, "", $1); print $1, "p99", $(NF-1), "n", $2 }' "$OUT/charts.log"
}

cat >&2 <<'KEY'
day: share of airtime, ms to safe at p99.  chart: ms at p99, reads.
s: settled, rebuild, charts in use, essentials, all phones, backlog safe, term open, floor.  air: MB, over the reference size, MB fetched.
p99: ms to stamp a write with no backlog, to stamp any write, and for any to be safe.
srv: CPU seconds, peak MiB.  n: events.
KEY
failed=0
for seed in $SEEDS; do
	for name; do
		case $name in
		charts) charts ;;
		synthea)
			xz -dc "${SYNTHEA:?give the file of event lines}" >"$work/synthea.jsonl"
			drill synthea "$seed" bench/scenarios/ridgeback.json --events "$work/synthea.jsonl"
			;;
		*) drill "$name" "$seed" "bench/scenarios/$name.json" ;;
		esac
	done
	rm -rf "$work/sites"
done
exit "$failed"
