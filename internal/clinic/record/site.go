package record

import (
	"time"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A Site is what the fold needs from whoever holds the history. Only Read is required.
type Site struct {
	// Read gives an entity's entries in history order, then any writes not yet stamped, with a zero Position.
	// Those may be several phones', in any order that keeps each boot's own.
	// A nil Body is an entry that is known to be missing.
	Read func(event.Entity) ([]event.Entry, error)
	// Kin gives the entities whose chains must be read with one's, as an Index does. Without it, each key stands alone.
	Kin func(event.Entity) []event.Entity
	// MayLack reports whether Read may leave out some of a chain with no sign of it, as a phone's can. The default is that it never does.
	MayLack func(event.Entity) bool
	// InBrief reports whether Read may give only a summary of a chain, without its finished orders and earlier doses. The default is that it never does.
	InBrief func(event.Entity) bool
	// Staffed reports whether any phone belongs to a ward. The default is that every ward has one.
	Staffed func(ward string) bool
	// Author names the phone that wrote an event.
	Author func(event.ID) string
	// Ward gives the ward of the phone that wrote an event.
	Ward func(event.ID) string
	// Copied reports whether a phone has been on more than one device. The default is that none has.
	Copied func(event.PhoneID) bool
	// Unheard gives what a term's server had not heard of lower ones. The default is none.
	Unheard func(event.Term) []event.Unheard
	// Holdings say which entries each term's server began with. The default is that none is known to have had any.
	Holdings roster.Holdings
	// WrittenOff is the positions that were given up for lost, though some of their entries may be here.
	WrittenOff event.Spans
	// Cleared gives those of them that can hide no entry of a chain. The default is none.
	Cleared func(event.Entity) event.Spans
	// Sought gives the other positions that may hide an entry of a chain, and that no reachable phone has. The default is none.
	Sought func(event.Entity) event.Spans
	// Unended is what an import was to bring, if it has not come to its end.
	Unended roster.Unended
	// BlindSpells are those in which saved records may have been lost with no trace, in order.
	BlindSpells []roster.BlindSpell
	// BootOrder ranks the holder's own boots, for its writes that are not yet stamped, the earliest lowest.
	BootOrder func(boot uint64) int
	// Relink is order.Relink, for a reader that has ordered each chain alone. A server's entries come with their places in the whole history.
	Relink func(listed []*event.Entry) []int
	// Zone is the time zone of the times in sentences. The default is UTC.
	Zone *time.Location
	// DrugClasses is the site's table for warnings of allergy. The default is drugs.DefaultClasses.
	DrugClasses string
	// Drugs is the site's own table of drugs, with their other names and maximum doses. The default has none.
	Drugs string
	// Scores is the site's table of early warning scores. The default is earlywarning.DefaultTable.
	Scores string
	// EachLateDose gives every late dose an alert of its own, acknowledged or not. The default keeps them few.
	EachLateDose bool
	// AlertsOfAKind is the most that a chart lists. The default is all.
	AlertsOfAKind int

	// Doubt says what may be missing from the chains that Read gives.
	Doubt Doubt

	// The fold itself sets the rest.

	// Abridged says what Read has left out of long chains. It is nil if they are read whole.
	Abridged Abridgement
	// OnePatient gives the key of the patient who wears all of some wristbands, or nothing if no one patient does.
	// It also gives the chains that it read to find out.
	OnePatient func(keys []string) (key string, read []event.Entity)
}

// An Abridgement knows what was left out of the chains that were too long to keep in memory.
type Abridgement interface {
	// WrongClocks gives a chain's records whose authors' clocks were wrong, if the chain was abridged.
	WrongClocks(event.Entity) (wrong map[event.ID]bool, abridged bool)
	// Cut reports whether records that the state rests on were left out.
	Cut() bool
	// LastCutDose is the position of the last dose that was left out and could decide what is due, or zero.
	LastCutDose() event.Position
}

// AuthorOf names the phone that wrote an event, if the site knows it.
func (s Site) AuthorOf(id event.ID) string {
	if s.Author == nil {
		return ""
	}
	return s.Author(id)
}

// PhoneWard is the field in which a record gives its phone's ward, if that is not the one that the phone was enrolled in.
const PhoneWard = "phone_ward"

// WardOf gives the ward that a record's phone was serving, if that is known.
func (s Site) WardOf(r *Record) string {
	if ward := r.Field(PhoneWard); ward != "" || s.Ward == nil {
		return ward
	}
	return s.Ward(r.ID)
}
