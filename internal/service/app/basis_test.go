package app

import (
	"fmt"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAWriteWithNoServerSettlesWhatItsChartShowed(t *testing.T) {
	const unitKey = "G123498654321-E0336V00"
	a, others := newOffline(t), clinictest.New()
	for author := range event.PhoneID(3) {
		others.Offline(author + 1)
	}
	for i, category := range []string{"red", "yellow", "green"} {
		author := event.PhoneID(i + 1)
		others.NewTerm()
		others.Write(author, "P", "triage", `{"category":%q}`, category)
		others.Write(author, "P", "move", `{"ward":%d}`, i)
		others.Write(author, "P", "register", `{"blood_group":%q}`, []string{"A+", "B+", "O+"}[i])
		others.Write(author, unitKey, "blood_handover", `{"to":"ward %d"}`, i)
	}
	for _, entity := range []event.Entity{patient("P"), unit(unitKey)} {
		entries, _ := others.Read(entity)
		a.report(phone.Output{Charts: []phone.Chart{{Chart: wire.Chart{Entity: entity, Recent: 1}, Entries: entries}}})
	}
	alerts := func() []record.Alert {
		return append(ask[Chart](a, "chart", `{"key":"P"}`).Alerts, ask[UnitChart](a, "unit", fmt.Sprintf(`{"key":%q}`, unitKey)).Alerts...)
	}
	if got := alerts(); len(got) != 4 {
		t.Fatalf("before: %+v", got)
	}
	a.write("P", "triage", `"body":{"category":"green"}`)
	a.write("P", "register", `"body":{"blood_group":"A+"}`)
	a.write("P", "discharge", `"body":{}`)
	ask[event.ID](a, "write", fmt.Sprintf(`{"type":"blood_unit","key":%q,"kind":"blood_return","body":{}}`, unitKey))
	if got := alerts(); len(got) != 0 {
		t.Errorf("after: %+v", got)
	}
}
