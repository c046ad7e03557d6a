package acts

import (
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/storetest"
)

func TestAnActIsPendingUntilThreePhonesHoldIt(t *testing.T) {
	h := historytest.New(t, "ann", "bo", "cy", "di")
	table := clients.NewTable(h.Roster, false)
	desk := NewDesk(nil, h.History, table, nil)
	change, err := desk.WriteOffPhone("di", true)
	storetest.Must(t, err)
	storetest.Must(t, h.Roster.Append(h.Roster.Highest(), h.Signer().Secret, *change))
	if again, err := desk.WriteOffPhone("di", true); again == nil || err != nil {
		t.Errorf("repeating it records nothing, or fails: %v", err)
	}
	for held, name := range []string{"ann", "bo", "cy"} {
		m, err := desk.Named(name)
		storetest.Must(t, err)
		table.Phone(m).RosterHeld = h.Roster.Vector()
		pending := desk.Pending(admission.CountWitnesses(h.Roster, table, true), nil, nil)
		if (len(pending) == 0) != (held+1 == event.SafeCopies) {
			t.Errorf("on %d phones, %q is pending", held+1, pending)
		}
	}
}
