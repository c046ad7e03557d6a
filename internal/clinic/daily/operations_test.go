package daily_test

import (
	"testing"

	"lifeboat/internal/clinic/clinictest"
)

func TestAnOperationCountsOnceWithItsAddendaOnTheDayThatItBegan(t *testing.T) {
	s := clinictest.New()
	s.Now = at(2, 9, 0)
	operate := func(key, fields string) string {
		s.Write(1, key, "register", `{"age":"30","at":"2026-02-27T08:00:00Z"}`)
		return s.Write(1, key, "surgery", `{"start":"2026-03-01T10:00:00Z"%s}`, fields).String()
	}
	const ticked = `,"report_items":["31 Limb amputation"]`
	add := func(key, to string) string {
		return s.Write(1, key, "surgery", `{"addendum_to":%q%s}`, to, ticked).String()
	}
	add("late", operate("late", ""))
	add("twice", add("twice", operate("twice", ticked)))
	struck := operate("struck", "")
	add("struck", struck)
	s.Write(1, "struck", "correction", `{"target":%q}`, struck)
	operate("cancelled", ticked+`,"status":"not-done"`)
	add("late", s.NextID(9, 99).String())
	s.Write(1, "late", "surgery", `{"start":"last night"%s}`, ticked)

	first := reportOf(s, "2026-03-01")
	same(t, whoIsCounted(t, first.Rows), map[string]string{"31": "late:3 twice:3"})
	same(t, whoIsCounted(t, first.Uncounted), map[string]string{})
	second := reportOf(s, "2026-03-02")
	same(t, whoIsCounted(t, second.Rows), map[string]string{})
	same(t, whoIsCounted(t, second.Uncounted), map[string]string{
		"An addendum whose operation is not on this chart": "late:3", "A time that was not understood": "late:3",
	})
}
