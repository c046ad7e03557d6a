package roster

import (
	"reflect"
	"slices"

	"lifeboat/internal/model/event"
)

// A thief may have made a void record, and so may an operator, on a shift that the revoking server had not heard from. Nobody can
// tell which, so a void record must neither give a right nor give one back.
//
// That is so too of the servers that a change of kit names. But any other server of a replaced kit cannot even end a right, since
// there is no end to the servers that a thief could make with that kit.

// A fate is what becomes of a void record.
type fate func(r *Roster, at event.Position, c Change, only Change)

// A voidRule is for the records that have one field of Change.
type voidRule struct {
	field    string
	fate     fate     // nil if the field counts for nothing
	outOfKit fate     // the same, if the server is of a replaced kit, and nothing has named it
	with     []string // the fields that go with it, and share its fate
}

// voidRules names every field. A thief's record may have any of them at all, so the first rule with a fate decides, and only
// its own fields can come into force.
var voidRules = []voidRule{
	// The kit has signed these, so it does not matter which server carried them.
	{field: "KitChange"}, // apply takes it before it asks whether the record is void
	{field: "RevokeServer", fate: standsIfSigned, outOfKit: standsIfSigned},

	// An import counts while it is held, since its records may be accepted and nothing else says what they lack.
	{field: "Import", fate: heldImport, outOfKit: heldImport},

	// The end of a token or of a slip stands, since another is easily made. So do flags, and a word on who wrote what.
	{field: "Token", fate: standsIfRevoked, outOfKit: held, with: []string{"SignedOut", "Stamped", "Bounded"}},
	{field: "Cancel", fate: stands, outOfKit: held, with: []string{"Renewed"}},
	{field: "Doubted", fate: stands},
	{field: "Flagged", fate: stands},
	{field: "Former", fate: stands},
	{field: "FormerCopied", fate: stands},
	{field: "SignIn", fate: stands, outOfKit: stands},
	{field: "NoteKeys", fate: opensNotes, outOfKit: opensNotes},

	// These devices get nothing, and are remembered because they may have records.
	{field: "Enrol", fate: disowns, outOfKit: disowns},
	{field: "Clone", fate: notesCopy, outOfKit: notesCopy},

	// A phone is shut out while its revocation is held (holdPhones), but not for good, or a thief could end them all.
	{field: "Revoke", fate: held, outOfKit: held, with: []string{"Written", "Seized", "Erased", "ErasedBoots"}},

	// No other act is in force while it is held. Nor is a word that entries were lost: a thief must not make gaps, and
	// nothing else may know of that one.
	{field: "WriteOff", fate: held, outOfKit: held, with: []string{"Unsent"}},
	{field: "Retire", fate: held, outOfKit: held},
	{field: "Close", fate: held, outOfKit: held},
	{field: "Assign", fate: held, outOfKit: held},
	{field: "Role", fate: held, outOfKit: held, with: []string{"Forbidden"}},
	{field: "Carers", fate: held, outOfKit: held, with: []string{"OnlyPINs"}},
	{field: "Relisted", fate: held, outOfKit: held},
	{field: "Dismiss", fate: held, outOfKit: held},
	{field: "Reject", fate: held, outOfKit: held},
	{field: "Standby", fate: held, outOfKit: held, with: []string{"StandbyFull", "StandbyLock", "StandbyBars"}},
	{field: "Reached", fate: held, outOfKit: held},
	{field: "Set", fate: heldIfAsked, outOfKit: heldIfAsked},
	{field: "Review", fate: heldIfAsked, outOfKit: heldIfAsked, with: []string{"HeldCharts"}},
	{field: "Founding", fate: heldIfAsked, outOfKit: heldIfAsked},

	// What a server found, vouched for or let in counts for nothing. A sound server finds that out again, and the
	// entries that it admitted come back to review.
	{field: "Admitted"}, {field: "Salvaged"}, {field: "Trace"}, {field: "Relics"}, {field: "Vouch"}, {field: "Forgery"},
	{field: "Forked"}, {field: "Unchecked"}, {field: "Found"}, {field: "Docketed"}, {field: "OldEnds"},
	{field: "Blind"}, {field: "Holes"}, {field: "Bounds"}, {field: "Before"},

	// Nor does its housekeeping. An opening still names the key that seals its term, which the log keeps.
	{field: "Open", with: []string{"Follows", "MarksUnlinked", "Held"}},
	{field: "Sighting", with: []string{"Certified"}},
	{field: "Address"}, {field: "BeganSmall"}, {field: "Logged"}, {field: "Dealing"}, {field: "GroupsDealt"},
	{field: "BarRevoked"}, {field: "RescueAddresses"}, {field: "LeftShares"},
	{field: "Override"}, {field: "EnrolledAs"}, {field: "Joined"}, {field: "Superseded"},

	// This only says whom an act binds, and each of those acts has its own fate.
	{field: "Asked"},
}

// applyVoid folds a void record.
func (r *Roster) applyVoid(at event.Position, c Change) {
	fields := reflect.ValueOf(c)
	for _, rule := range voidRules {
		fate := rule.fate
		if r.isOutOfKit(at) {
			fate = rule.outOfKit
		}
		if fate == nil || !isSet(fields.FieldByName(rule.field)) {
			continue
		}
		var only Change
		for _, name := range append([]string{rule.field}, rule.with...) {
			reflect.ValueOf(&only).Elem().FieldByName(name).Set(fields.FieldByName(name))
		}
		fate(r, at, c, only)
		return
	}
}

func isSet(field reflect.Value) bool {
	return !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0)
}

func stands(r *Roster, at event.Position, _, only Change) { r.applyValid(at, only) }

func held(r *Roster, at event.Position, c, _ Change) { r.hold(at, c) }

// heldIfAsked is for a field that a server also sets by itself.
func heldIfAsked(r *Roster, at event.Position, c, only Change) {
	if only.byOperator() {
		r.hold(at, c)
	}
}

// heldImport lets what was sealed in the import's terms be verified, and so reviewed.
func heldImport(r *Roster, at event.Position, _, only Change) {
	r.hold(at, only)
	r.continued.name(only.Import.InPlace)
}

func standsIfRevoked(r *Roster, at event.Position, c, only Change) {
	if only.Token.Revoked {
		r.applyValid(at, only)
	} else {
		r.hold(at, c)
	}
}

func standsIfSigned(r *Roster, at event.Position, _, only Change) {
	if r.isKitsWord(at, only.RevokeServer) {
		r.applyValid(at, only)
	}
}

// opensNotes puts the keys first, since the last key of the site's is the one that encrypts.
func opensNotes(r *Roster, _ event.Position, _, only Change) {
	r.noteKeys = slices.Concat(only.NoteKeys, r.noteKeys)
}

func disowns(r *Roster, _ event.Position, _, only Change) {
	e := only.Enrol
	id := IDOf(e.Key)
	r.disowned = append(r.disowned, Member{Line: id, Phone: id, Name: e.Name, Label: e.Name, Ward: e.Ward, FirstWard: e.Ward, Key: e.Key, Revoked: true})
}

func notesCopy(r *Roster, _ event.Position, _, only Change) { r.copies = append(r.copies, *only.Clone) }
