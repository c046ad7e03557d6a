#!/usr/bin/env bash
# Plays a one-site fleet on this machine, with the kernel capping the site's port from the lead-in on. Both directions
# share the cap, as they do on a radio. It needs root, for a network namespace of its own.
# Usage: unshare --net bench/fleet/capped.sh PROGRAM PLAN.json MACHINES WORK_DIR. PROGRAM is lifeboat-fleet.
set -euo pipefail
plan=$2
if [ "$(ip -o link | grep -c 'state UP\|lo: <LOOPBACK,UP')" != 0 ]; then
	echo "run this under unshare --net: it changes the loopback device" >&2
	exit 1
fi
ip link set lo up mtu 1500 gso_max_size 1500

cap() {
	sleep "$(jq '2 + .enrol_s + .history_s + .settle_s' "$plan")"
	tc qdisc add dev lo root handle 1: htb
	tc class add dev lo parent 1: classid 1:1 htb rate "$(jq '.groups[0].outside_mbit_s' "$plan")mbit" quantum 1514
	tc qdisc add dev lo parent 1:1 bfifo limit 256kb
	for end in sport dport; do
		tc filter add dev lo parent 1: protocol ip u32 match ip "$end" 7000 0xffff flowid 1:1
	done
}

cap &
PORT=7000 "$(dirname "$0")/loopback.sh" "$@"
tc -s class show dev lo
