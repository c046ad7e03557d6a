#!/bin/sh
# Plays drills one at a time, on three seeds, and prints a line of figures for each. Needs jq and xz.
# Usage, from the repository's root: bench/figures.sh [CASE...]
#
# A case is the name of a scenario in bench/scenarios, the path of a scenario file, "synthea" or "charts". With none,
# it runs Ridgeback and twelve of its variants, which takes many hours. These may be set:
#
#   SEEDS     the seeds to run each case on
#   LIFEBOAT  a binary to measure in place of this tree's
#   BASELINE  another binary, which runs each drill just before the measured one does
#   SITES     a folder in which to keep prepared sites, at 4 GB each for every binary
#   SYNTHEA   the file of event lines for that case, compressed with xz
#   OUT       a folder in which to keep each drill's report and log
#   LIMIT_S   the seconds after which a drill is stopped
set -eu
[ $# -gt 0 ] || set -- ridgeback-wifi ridgeback-wifi-deep-doze ridgeback ridgeback-sd-card no-limit slices-only slices-120-phones \
	six-access-points one-access-point holder-fades holder-cut-off far-annex mostly-slow

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
: "${SEEDS:=8821 8822 8823}" "${OUT:=$work}" "${LIMIT_S:=3600}"
mkdir -p "$OUT"
if [ -z "${LIFEBOAT:-}" ]; then
	LIFEBOAT=$work/lifeboat
	go build -o "$LIFEBOAT" ./cmd/lifeboat
fi

figures='
def n: if . == null then "-" elif . >= 100 then round else (. * 100 | round) / 100 end;
[.state, "day", (.routine_air_share, .safe_p99_ms | n)]
+ [select(.copied_p99_ms) | "outage", (.lost_for_good, .copied_p99_ms, .seen_p99_ms, .outage_air_share | n)]
+ [select(.chart_reads) | "chart", (.chart_read_p99_ms | n), .chart_reads]
+ [.rebuilds[]? | "staff", (.care_ready_s, .care_back_s, .board_s, .spread_s, .rebuild_seen_p99_ms, .protected_p99_ms | n),
   "s", (.settled_s, .rebuild_s, .charts_in_use_s, .essentials_s, .all_phones_s, .backlog_safe_s, .term_open_s, .floor_s | n),
   "air", (.air_bytes / 1e6, .air_over_reference, .fetched_bytes / 1e6 | n), "p99", (.write_p99_ms, .all_stamped_p99_ms, .all_safe_p99_ms | n),
   "use", (.air | (.up_small, .up_large, .down_small, .down_large, .up_slow, .down_slow | .airtime_s), .idle_s | n),
   "srv", (.server_cpu_s, .server_peak_mib | n), "n", .events]
+ [select(.notes) | "notes", (.notes | length)] | join(" ")'

# drill BINARY NAME SEED ARGUMENT... prints the verdict and figures of one drill.
drill() {
	binary=$1 run=$2-$3 seed=$3 verdict=PASS
	shift 3
	timeout -k 20 "$LIMIT_S" "$binary" drill --json --seed "$seed" --site "${SITES:-$work/sites}" "$@" \
		>"$OUT/$run.json" 2>"$OUT/$run.log" || verdict=FAIL failed=1
	[ "$verdict" = FAIL ] || ! grep -q '^PASS, BUT' "$OUT/$run.log" || verdict=MISSED
	echo "$run $verdict $(jq -r "$figures" "$OUT/$run.json")"
}

# in_turn NAME SEED ARGUMENT... runs one drill on the baseline, if there is one, and then on the measured binary.
in_turn() {
	label=$1
	shift
	[ -z "${BASELINE:-}" ] || drill "$BASELINE" "baseline-$label" "$@"
	drill "$LIFEBOAT" "$label" "$@"
}

charts() {
	go test ./internal/service/api -run '^$' -bench Reads/chart -cpu 2 -benchtime 5s -timeout "${LIMIT_S}s" >"$OUT/charts.log" || failed=1
	awk '/p99-ms/ { sub(/.*\//, "", $1); print $1, "p99", $(NF-1), "n", $2 }' "$OUT/charts.log"
}

cat >&2 <<'KEY'
day: share of airtime, ms to safe at p99.  chart: ms at p99, reads.
outage: writes lost for good, ms to copied and to seen at p99, share of airtime.
staff: seconds to care ready, care back, the board and spreading; ms to seen, and to copied or safe, at p99.
s: settled, rebuild, charts in use, essentials, all phones, backlog safe, term open, floor.  air: MB, over the reference size, MB fetched.
p99: ms to stamp a write with no backlog, to stamp any write, and for any to be safe.
use: seconds of airtime in small and large turns up, the same down, slow phones' up and down, and idle.
srv: CPU seconds, peak MiB.  n: events.
KEY
failed=0
for seed in $SEEDS; do
	for name; do
		case $name in
		charts) charts ;;
		synthea)
			xz -dc "${SYNTHEA:?give the file of event lines}" >"$work/synthea.jsonl"
			in_turn synthea "$seed" bench/scenarios/ridgeback.json --events "$work/synthea.jsonl"
			;;
		*.json) in_turn "$(basename "$name" .json)" "$seed" "$name" ;;
		*) in_turn "$name" "$seed" "bench/scenarios/$name.json" ;;
		esac
	done
	rm -rf "$work/sites"
done
exit "$failed"
