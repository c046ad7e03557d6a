package e2e

import (
	"slices"

	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

// A scene with a gap has lost its first page. Only the phones' snapshots have the allergy from that.

const (
	inSnapshots  = "only-in-snapshots"
	shortPage    = 8
	shortPageRig = `{"PageSize":8}`
)

// actsWithAGap leaves out those that wait for gaps to be written off.
var actsWithAGap = map[string][]func(*scene){
	"nothing":           nil,
	"restart":           acts["restart"],
	"revoke the server": acts["revoke the server"],
	"change the kit":    acts["change the kit"],
	"change roles":      acts["change roles"],
	"write off":         {command("write-off", "gap", "all"), (*scene).revokeStolen, command("retire", "amal")},
}

// fillVolume writes as many pages as it takes for a snapshot to be made.
func (s *scene) fillVolume() {
	amal := s.phones["amal"]
	amal.input(`{"type":"patient","key":"P-1","kind":"register","body":{"admit":true}}`)
	amal.input(allergyTo(inSnapshots))
	for range shortPage * (directory.VolumePages + 1) {
		amal.input(`{"type":"ward","key":"log","kind":"note","body":{}}`)
	}
	awaitAll("safe", amal)
	for _, name := range everyPhone {
		eventually(s.t, name+" has a snapshot", func() bool {
			st, err := folder.ReadStore(s.path(name), nil)
			if err != nil {
				return false // the phone is running
			}
			defer st.Close()
			return directory.Open(st).Holding().Sections != 0
		})
	}
}

// loseFirstPage stands for the loss of the other phones of a large site, which had that page.
// A server that has paused has several terms, each with a first page, so it goes by the allergy's.
func (s *scene) loseFirstPage() {
	page := positionOf(s.t, s.phones["amal"].told("safe")[2].Position).Page()
	for _, name := range everyPhone {
		st, err := folder.OpenPhone(s.path(name), diskstore.Options{})
		check(s.t, err)
		runs, shares := runstore.Open(st), share.Open(st)
		for _, it := range slices.Clone(runs.Items()) {
			if it.Span.Page() == page {
				runs.Remove(it)
			}
		}
		for _, it := range slices.Clone(shares.Items()) {
			if it.Block.Span.Page() == page {
				shares.Remove(it.Block)
			}
		}
		check(s.t, st.Sync())
		check(s.t, st.Close())
	}
}
