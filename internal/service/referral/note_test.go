package referral

import (
	"testing"
	"time"
)

func TestAPacksLetterReplacesNoPatientsOwn(t *testing.T) {
	h := newHospital(t, "Ridgeback")
	h.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
	h.Write(1, "P", "referral", `{"to":"City","reason":"CT"}`)
	pack := Cover{Wristband: "P", Letter: Letter{To: "Harbour", Reason: "shelling"}}
	for to, want := range map[string]bool{"": false, "City": false, "city hospital": false, "Harbour": true} {
		_, _, wanted := Note(h.chart("P"), Cover{Wristband: "P", Letter: Letter{To: to}})
		h.expect("a note to "+to+" while the referral stands", wanted, want)
	}

	h.Now = h.Now.Add(time.Hour)
	h.Write(1, "P", "vitals", `{"pulse":80}`)
	_, note, wanted := Note(h.chart("P"), pack)
	h.expect("a note after more care", wanted, true)
	h.Write(0, "P", note.Kind, "%s", note.Body)
	h.expect("the next file's letter", h.refer("P").Cover.Letter, Letter{To: "City", Reason: "CT"})
}

func TestASecondFileToAnotherHospitalIsRecorded(t *testing.T) {
	h := newHospital(t, "Ridgeback")
	h.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
	pack := Cover{Wristband: "P", Letter: Letter{To: "Harbour", Reason: "shelling"}}
	_, note, _ := Note(h.chart("P"), pack)
	h.Write(0, "P", note.Kind, "%s", note.Body)
	_, _, wanted := Note(h.chart("P"), pack)
	h.expect("a note for the same hospital", wanted, false)
	_, _, wanted = Note(h.chart("P"), Cover{Wristband: "P", Letter: Letter{To: "Eye hospital"}})
	h.expect("a note for another", wanted, true)
	_, _, wanted = Note(h.chart("P"), Cover{Wristband: "P"})
	h.expect("a note for none", wanted, false)
}

func TestAFileTakesNoLetterToAnotherHospital(t *testing.T) {
	h := newHospital(t, "Ridgeback")
	h.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
	h.Write(1, "P", "referral", `{"to":"City","reason":"CT","contact":"Dr Here","contact_there":"Dr City"}`)
	for _, want := range []Letter{{To: "Eye hospital", Contact: "Dr Here"}, {To: "City Hospital", Reason: "CT", Contact: "Dr Here", ContactThere: "Dr City"}} {
		contents := must(Gather(h.site(), h.signer().Site, h.chart("P"), Cover{Letter: Letter{To: want.To}}, nil))
		h.expect("the letter", contents.Cover.Letter, want)
	}
}
