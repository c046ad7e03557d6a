package e2e

import "testing"

func noteOn(key string) string {
	return `{"type":"patient","key":"` + key + `","kind":"note","body":{}}`
}

func TestImportJudgesEachWristbandForItself(t *testing.T) {
	t.Parallel()
	field, ours := newSite(t)
	referral, theirs := newSite(t)
	amal := field.enrol(ours, "amal", "bea", "chen")[0]
	eli := referral.enrol(theirs, "eli", "fay", "gus")[0]
	record := func(p *phone, key string) {
		p.input(noteOn(key))
		awaitAll("safe", p)
	}
	record(amal, "F-1")
	record(eli, "R-1")
	run(t, "import", "--data", theirs.dir, field.saveExport(ours))

	record(eli, "f1") // the patient who was sent on
	run(t, "import", "--data", ours.dir, referral.saveExport(theirs))

	record(amal, "104")
	record(eli, "104")
	refused(t, `1 of its wristbands are in use here, perhaps for other people: "104".`, "import", "--data", ours.dir, referral.saveExport(theirs))
	ours.await("whole", 4)
}
