package sim

import "slices"

// A Case is something that a story may or may not come to. A soak counts them, since one that never comes to a case
// shows nothing about it.
type Case string

// The cases.
const (
	PageCoded       Case = "a page was coded"
	RestsOnSymbols  Case = "a safe write had fewer than three plain copies, and rested on symbols"
	SymbolsReleased Case = "symbols were released"
	SymbolsFetched  Case = "a server asked for symbols"
	SealedTwice     Case = "a page was coded under two seals"
	SymbolsSpoiled  Case = "symbols were forged or rotted"
	PromiseChecked  Case = "a promise of two or more phones was checked"
	StandbyCalled   Case = "a standby took over"
	PhoneRetired    Case = "a phone retired, and deleted its store"
	HeldApart       Case = "a page left out a large body"
	LargeCoded      Case = "a large body was coded"
	CrowdedOut      Case = "a large body had no room"
	StaffReplaced   Case = "the whole staff was replaced"
	FileReceived    Case = "a server took in a handover file"
	AllKept         Case = "a phone that keeps everything was held to that"
	ActOutlived     Case = "an operator's act was demanded of a later server"
	KitChanged      Case = "the kit was changed"
	ListFollowed    Case = "an app followed the list of charts"
	MissionClosed   Case = "the mission was closed"
	ErasedAtClose   Case = "a phone erased itself at the close"

	DayEnded          Case = "a server went on in a new term to close a day's page"
	WentOnAfterFreeze Case = "a server went on in a new term after a freeze, with the phones that it had heard"

	WriteCopied    Case = "a write was copied with no server"
	CopiesDemanded Case = "every write had to be copied with no server"
	CameFromHolder Case = "a server had a write from its holder"
	Converted      Case = "a holder was sent outlines to keep"
	AuthorSpared   Case = "an author was spared sending its backlog"
	SleptInPocket  Case = "a pocketed phone decided to sleep"
	CarriedLocked  Case = "a holder locked what it carried"

	WriteSeen     Case = "an app showed a colleague's write with no server"
	WriteNamed    Case = "a write named a colleague's with no server"
	HeardChecked  Case = "an app was held to its word that it had heard a phone"
	ViewsDemanded Case = "every app had to show its colleagues' writes with no server"

	CheckpointMatched  Case = "a history matched an earlier checkpoint"
	CheckpointExcepted Case = "a checkpoint covered entries that were written off or void"
	AbsencesCounted    Case = "entries that no index names were counted by chart"
)

// Cases lists them.
var Cases = []Case{
	PageCoded, RestsOnSymbols, SymbolsReleased, SymbolsFetched, SealedTwice, SymbolsSpoiled, PromiseChecked,
	StandbyCalled, PhoneRetired, HeldApart, LargeCoded, CrowdedOut, StaffReplaced, FileReceived, AllKept, ActOutlived,
	KitChanged, ListFollowed, MissionClosed, ErasedAtClose, CheckpointMatched, CheckpointExcepted, AbsencesCounted,
	DayEnded, WentOnAfterFreeze,
	WriteCopied, CopiesDemanded, CameFromHolder, CarriedLocked, SleptInPocket, Converted, AuthorSpared, WriteSeen, WriteNamed, HeardChecked, ViewsDemanded,
}

func (w *World) reach(c Case) { w.reached[c] = true }

// Reached is the cases that the story has come to.
func (w *World) Reached() []Case {
	return slices.DeleteFunc(slices.Clone(Cases), func(c Case) bool { return !w.reached[c] })
}

// survey follows each step of a story.
func (w *World) survey() {
	w.record.CheckAllCopies()
	w.checkPromises()
	if w.reached[PageCoded] && !w.reached[RestsOnSymbols] && w.Coded() > 0 {
		w.reach(RestsOnSymbols)
	}
}
