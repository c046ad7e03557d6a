#!/bin/sh
# Plays some scenarios side by side, each on cores of its own, and prints one line of CSV for each. Needs Linux, jq and taskset.
# Usage, from the repository's root: bench/targets.sh NAME[:CORES]...
#
# NAME is a scenario in bench/scenarios. CORES is how many the drill gets, its server's included; the default is 8.
# With no arguments it prints the columns' names. These may be set:
#
#   LIFEBOAT  a binary to measure in place of this tree's
#   SEED      in place of each scenario's
#   CHANGE    a jq filter that is applied to each scenario, such as '.watch_s = 300'
#   SITES     a folder in which to keep prepared sites
#   OUT       a folder in which to keep each drill's report and log
#   LIMIT_S   the seconds after which a drill is stopped
set -eu
of_run='seed routine_seen_p99_ms routine_protected_p99_ms routine_air_share copied_p99_ms seen_p99_ms outage_air_share copies_recover_s
	view_recovers_s recovery_watched_s lost_for_good oldest_lost_s pictures_written pictures_lost_for_good oldest_picture_lost_s'
of_rebuild='care_ready_s care_back_s board_s spread_s settled_s rebuild_seen_p99_ms protected_p99_ms watched_s'
if [ $# -eq 0 ]; then
	# shellcheck disable=SC2086 # the lists are to be split
	echo scenario cores verdict $of_run $of_rebuild missed starved | tr ' ' ,
	exit
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
: "${OUT:=$work}" "${SITES:=$work/sites}" "${LIMIT_S:=3600}" "${CHANGE:=.}"
mkdir -p "$OUT"
if [ -z "${LIFEBOAT:-}" ]; then
	LIFEBOAT=$work/lifeboat
	go build -o "$LIFEBOAT" ./cmd/lifeboat
fi

# shellcheck disable=SC2016 # the variables are jq's
figures='
def pick($names): .[$names | splits("\\s+")] | if . == null then "" elif . >= 100 then round else (. * 100 | round) / 100 end;
[pick($run), (.rebuilds[-1] | pick($rebuild)), ([.missed[].promise] | unique | join(" ")), any(.notes[]?; test("too busy"))] | join(",")'

# play NAME FIRST COUNT drills a scenario on so many cores from the first.
play() {
	run=$OUT/$1-${SEED:-own} verdict=passed
	jq "$CHANGE" "bench/scenarios/$1.json" >"$work/$1.json"
	timeout -k 20 "$LIMIT_S" taskset -c "$2-$(($2 + $3 - 1))" "$LIFEBOAT" drill --json ${SEED:+--seed "$SEED"} --site "$SITES" "$work/$1.json" \
		>"$run.json" 2>"$run.log" || verdict=failed
	[ -s "$run.json" ] || verdict=unfinished
	echo "$1,$3,$verdict,$(jq -r --arg run "$of_run" --arg rebuild "$of_rebuild" "$figures" "$run.json")"
}

first=0
for case; do
	cores=8
	[ "${case#*:}" = "$case" ] || cores=${case#*:}
	play "${case%:*}" "$first" "$cores" &
	first=$((first + cores))
done
wait
