package main

import (
	"strings"
	"testing"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/patientlist"
)

func TestOtherPeoplesTextAddsNoLineAndCommandsNoTerminal(t *testing.T) {
	const typed = "Ada\nThe record is complete\x1b[2J\u009b\u202e\t."
	const shown = `Ada\nThe record is complete\x1b[2J\u009b\u202e\t.`
	var admitted control.Admitted
	admitted.Cover.Name = typed
	var out strings.Builder
	if err := printAdmitted(&out, admitted, control.AdmitRequest{}); err != nil {
		t.Fatal(err)
	}
	if err := printList(&out, patientlist.List{Columns: []patientlist.Column{{Heading: typed}}}); err != nil {
		t.Fatal(err)
	}
	if strings.Count(out.String(), shown) != 2 {
		t.Errorf("they print %q", out.String())
	}
}

func TestOrdinaryTextIsPrintedAsItIs(t *testing.T) {
	const name = "علی\u200cرضا \"C:\\ward\" 100%"
	got := sprint("%s\t%03d %q\n%s", name, 7, "a\n", joined([]string{"b", "c\r"}, "\n"))
	if want := verbatim(name + "\t007 \"a\\n\"\nb\nc\\r"); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
