// Package exposure answers the operator's question: if the server died now, what would be lost? It also says how few
// phones a rebuild would need (promise.go), how many a raid could take (raids.go), and how long the phones' room will last (room.go).
//
// It is one pure function, Of, from the Facts about the phones at one moment. It keeps no state and changes nothing.
//
// Its invariant is that it errs on the bad side. It goes by what each phone last reported, and counts no spare, no copy
// on a stick, no slice that its phone may drop, and no phone that has long been silent. An operator who is told that
// nothing is at risk will act on it.
//
// # Limits
//
// These bound promise 8 in docs/internals/promises.md.
//
//   - A phone that lacks the newest records, because it is slow, full, limited to a scope or not fully synced, is listed under
//     `never_freshest`. It counts only for closed pages.
//   - The server goes by each phone's last report, and cannot know what it has lost since.
//   - What closed while a counted phone was away must fit the others' readable window. Otherwise `promised_until` says how far
//     the promise holds.
//   - One tiny budget raises `phones_needed` by about one. A written-off page that survives in over 16 stretches raises it to
//     all but two of the phones.
//   - No number is stated while there are gaps, or no phone could be the freshest. After a start, only heard phones are
//     counted.
package exposure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/core/server/safety/sharebook"
	"lifeboat/internal/core/server/safety/shareplan"
	"lifeboat/internal/core/server/safety/syncs"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// Facts are a site at one moment.
type Facts struct {
	History *history.History
	Clock   *sitetime.Clock

	Pages  shareplan.Pages
	Loose  event.Spans // the held entries that are in no page yet
	Unsafe event.Spans // new writes that are on their way to three phones
	Large  sharebook.LargeUse

	Phones        []Phone // those that are relied on
	Expected      int     // how many phones the roster has, apart from those revoked or written off
	WrittenOff    int     // how many connected phones are left out only because they were written off
	Unheard       int     // how many of those may yet turn up
	AbsentBefore  int64   // a phone counts only if it has been heard since this time, in Unix milliseconds
	SmallestShift *int    // nil until that is known
	PhonesFull    bool    // what room is left is kept for repairs
	NoCustody     bool
	Unwrapped     int // how many records await review that the phones have not been given
}

// A Phone is one that is relied on.
type Phone struct {
	Name, Ward  string
	Online      bool
	Hub         bool        // it is among the likeliest to be one if the server goes
	KeepsAll    bool        // it takes no shares
	Room        int64       // zero until it has synced
	Whole       event.Spans // as it last reported
	Index       event.Spans // the same
	InRemnants  event.Spans // where it keeps every one of the scattered bodies that the server holds
	Outbox      event.Spans // its own stamped writes, which it keeps until they are safe
	Keeper      shareplan.Keeper
	LargeShares share.Holdings
	LastSync    syncs.Record
}

// Exposure is what would be lost, in entries that this server holds.
type Exposure struct {
	Server    int    `json:"server"`     // lost with the server alone
	OnePhone  int    `json:"one_phone"`  // at risk if any one phone goes with it
	TwoPhones int    `json:"two_phones"` // or any two
	Ward      int    `json:"ward"`       // lost if the worst ward's phones all go with it
	WorstWard string `json:"worst_ward"`
	// Away is lost if only the phones that are connected now outlive the server.
	Away int `json:"away"`
	// Shift is lost if every phone goes that has been heard in the last four hours, and WithHubs if the likeliest hubs do.
	Shift    int `json:"shift"`
	WithHubs int `json:"with_hubs"`
	// Phones is how many are counted. CanLose is how many of them, whichever they are, could go with the server and lose no record
	// that is in shares. NewestCanLose is the same for the other records, and PicturesCanLose for pictures. Each is nil while the
	// site has none of its sort.
	Phones          int  `json:"phones"`
	CanLose         *int `json:"can_lose,omitempty"`
	NewestCanLose   *int `json:"newest_can_lose,omitempty"`
	PicturesCanLose *int `json:"pictures_can_lose,omitempty"`
	// Listening is the connected phones that could be hubs, and Hubs those of them that another phone has reached.
	Listening int `json:"listening"`
	Hubs      int `json:"hubs"`
	// Uncounted is the phones whose copies are left out: not heard since the server started, or for too long.
	Uncounted int   `json:"uncounted"`
	Ages      []Age `json:"ages"`
	Room      Room  `json:"room,omitzero"` // absent until most phones have synced, and with fewer than three
	// RoomUntil is the day on which room will run short at the last day's rate.
	RoomUntil string `json:"room_until,omitempty"`
	// Large is absent until there is a large body.
	Large LargeRoom `json:"large_bodies,omitzero"`
	Promise
	Warnings []string `json:"warnings"` // about the promise, large bodies, and phones that could count
}

// Of counts the copies and the symbols on the phones.
func Of(f Facts) Exposure {
	f.Phones = withWardsSpeltAlike(f.Phones)
	var plain []event.Spans
	ofWard := map[string][]event.Spans{}
	for _, p := range f.Phones {
		has := p.Whole
		if len(p.InRemnants) > 0 {
			has = has.Union(p.InRemnants)
		}
		if p.Online {
			has = has.Union(p.Outbox)
		}
		plain = append(plain, has)
		ofWard[p.Ward] = append(ofWard[p.Ward], has)
	}
	copies := shareplan.LayersOf(plain, event.SafeCopies) // copies[n] is on more than n phones
	all := f.symbolsOn(func(Phone) bool { return true })
	x := Exposure{
		Server:    f.lost(copies[0], all, 0),
		OnePhone:  f.lost(copies[1], all, 1),
		TwoPhones: f.lost(copies[2], all, 2),
		Away:      f.lostWith(plain, func(p Phone) bool { return !p.Online }),
		Shift:     f.lostWith(plain, func(p Phone) bool { return p.Keeper.Present }),
		WithHubs:  f.lostWith(plain, func(p Phone) bool { return p.Hub }),
		Phones:    len(f.Phones),
		Uncounted: f.Expected - len(f.Phones),
		Ages:      f.byAge(all.tally, plain),
		Room:      f.room(),
		Large:     f.largeRoom(),
		Promise:   f.promise(all.tally),
	}
	x.CanLose, x.NewestCanLose = f.canLose(plain, all)
	x.PicturesCanLose = f.picturesCanLose(plain, all.album)
	x.RoomUntil = f.roomUntil(x.Room)
	x.Warnings = append(x.warnings(f.now()), x.Large.warnings()...)
	x.Warnings = append(x.Warnings, f.writtenOffWarnings()...)
	if f.Unwrapped > 0 {
		x.Warnings = append(x.Warnings, fmt.Sprintf("Records that await review, and that the phones have not been given: %d. "+
			"They are only on this server, and on any spare, mirror or USB copy. Have a clinician decide them soon.", f.Unwrapped))
	}
	x.Ward, x.WorstWard = f.worstWard(ofWard, copies[0], x.Server)
	return x
}

// withWardsSpeltAlike gives each ward the name that its first phone has for it.
func withWardsSpeltAlike(phones []Phone) []Phone {
	phones = slices.Clone(phones)
	names := map[string]string{}
	for i := range phones {
		key := words.WardKey(phones[i].Ward)
		names[key] = cmp.Or(names[key], phones[i].Ward)
		phones[i].Ward = names[key]
	}
	return phones
}

func (f Facts) now() time.Time { return time.UnixMilli(f.Clock.Present()) }

// symbols are those of some phones, counted.
type symbols struct {
	tally *shareplan.Tally // of pages
	album *shareplan.Album // of large bodies
}

func (f Facts) symbolsOn(counts func(Phone) bool) symbols {
	s := symbols{tally: shareplan.NewTally(f.Pages), album: shareplan.NewAlbum(f.History.Runs.Large())}
	for _, p := range f.Phones {
		if f.NoCustody || !counts(p) {
			continue
		}
		s.tally.Add(p.Keeper)
		if len(p.LargeShares) > 0 {
			s.album.Add(p.LargeShares)
		}
	}
	return s
}

// lost counts the held entries that have no plain copy left, and that some symbols would not decode to once any so many
// of their phones had gone. It adds the records under review that only the server is known to have.
func (f Facts) lost(plain event.Spans, s symbols, phonesGone int) int {
	coded := f.History.LessApart(s.tally.Outlives(phonesGone)).Union(s.album.Outlives(phonesGone))
	return f.History.Ledger.CountHeld(f.History.Extent.Minus(plain).Minus(coded)) + f.Unwrapped
}

// worstWard is the ward whose phones would take most with them. Its name is empty if none would take more than the server.
func (f Facts) worstWard(ofWard map[string][]event.Spans, anywhere event.Spans, withServer int) (most int, worst string) {
	inWard := map[string]event.Spans{}
	for ward, sets := range ofWard {
		inWard[ward] = shareplan.LayersOf(sets, 1).Top()
	}
	inTwoWards := shareplan.LayersOf(slices.Collect(maps.Values(inWard)), 2).Top()
	most = withServer
	for _, ward := range slices.Sorted(maps.Keys(inWard)) {
		plain := anywhere.Minus(inWard[ward].Minus(inTwoWards))
		elsewhere := f.symbolsOn(func(p Phone) bool { return p.Ward != ward })
		if lost := f.lost(plain, elsewhere, 0); lost > most {
			most = lost
			worst = ward
		}
	}
	return most, worst
}
