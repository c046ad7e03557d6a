package drugs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/service/english"
)

// The maximums here are made up for the test.
const siteTable = "\ufeff# ours\r\nmorphine: sevredol | 10 mg IV | 0,2 mg/kg\r\nPanadol | 4 g/day\r\nwondercure\r\n"

func TestAFormChecksTheSitesMaximums(t *testing.T) {
	w := newWard(t)
	w.table = siteTable
	w.warns("No weight is recorded", "drug_order", `{"drug":"morphine","dose":"2 mg"}`)
	w.write("vitals", `{"weight":12}`)
	for _, kind := range []string{"drug_order", "drug_dose"} {
		w.warns("", kind, `{"drug":"morphine","dose":"2.4 mg"}`)
		w.warns("3 mg is over the site's maximum of 0,2 mg/kg, which is 2.4 mg at 12 kg.", kind, `{"drug":"Sevredol","dose":"3 mg"}`)
		w.warns("not checked against", kind, `{"drug":"morphine","dose":"1 ml"}`)
	}
	w.write("vitals", `{"weight":100}`)
	w.warns("", "drug_order", `{"drug":"morphine","dose":"15 mg","route":"oral"}`)
	w.warns("over the site's maximum of 10 mg IV", "drug_order", `{"drug":"morphine","dose":"15 mg","route":"IV"}`)
	w.finds("note limit.infusion", "drug_order", `{"drug":"morphine","rate":"2 mg/h"}`)
	w.warns("", "drug_order", `{"drug":"paracetamol","dose":"1 g","every_h":6}`)
	w.warns("This makes 6000 mg in 24 hours", "drug_order", `{"drug":"paracetamol","dose":"1 g","every_h":4}`)
	for range 4 {
		w.warns("", "drug_dose", `{"drug":"paracetamol","dose":"1 g"}`)
		w.write("drug_dose", `{"drug":"Tylenol","dose":"1000 mg"}`)
		w.wait(5 * time.Hour)
	}
	w.warns("This makes 5000 mg in 24 hours", "drug_dose", `{"drug":"paracetamol","dose":"1 g"}`)
}

func TestADoseThatDiffersFromItsOrderDrawsAWarning(t *testing.T) {
	w := newWard(t)
	order := w.write("drug_order", `{"drug":"morphine","dose":"5 mg"}`)
	w.warns("The order is for 5 mg, and this is 50 mg.", "drug_dose", `{"order":%q,"dose":"50 mg"}`, order)
	w.warns("", "drug_dose", `{"order":%q,"dose":"5000 mcg"}`, order)
}

func TestABadTableIsRefusedWithItsLine(t *testing.T) {
	for line, want := range map[string]string{
		"morphine | 10": "not a maximum", "morphine | 10 mg/week": "not a maximum", "morphine | 0 mg": "not a maximum",
		"morphine |": "not a maximum", "heparin | 5,000 units": "could be read as", "| 10 mg": "not a drug's name",
		"morphine: 10mg": "not a drug's name", "morphine,sevredol,10": "not a drug's name", "morphine: panadol": "another drug",
	} {
		err := drugs.CheckSiteTable("# ours\n" + line)
		if got := fmt.Sprint(english.Error(err)); !strings.HasPrefix(got, "line 2") || !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", line, got, want)
		}
	}
}

func TestARouteWithNoLimitHasThoseOfTheRouteThatIsDosedLikeIt(t *testing.T) {
	const dose = `{"drug":%q,"dose":%q,"route":%q}`
	w := newWard(t)
	w.write("vitals", `{"weight":10}`)
	for _, kind := range []string{"drug_order", "drug_dose"} {
		w.finds("question limit.unusual", kind, dose, "adrenaline", "1 mg", "IO")
		w.finds("question limit.unusual", kind, dose, "adrenaline", "1 mg", "SC")
		w.finds("question limit.unusual", kind, dose, "ketamine", "100 mg", "intraosseous")
		w.finds("", kind, dose, "adrenaline", "0.1 mg", "IO")
		w.finds("", kind, dose, "ketamine", "100 mg", "IM")
	}
	for _, table := range []string{"morphine | 5 mg IV", "morphine | 50 mg\nmorphine IV | 5 mg", "morphine | 20 mg/day IV"} {
		w.table = table
		w.warns("over the site's maximum", "drug_dose", dose, "morphine", "40 mg", "IO")
	}
	w.write("drug_dose", dose, "morphine", "18 mg", "IO")
	w.warns("This makes 22 mg in 24 hours", "drug_dose", dose, "morphine", "4 mg", "IV")
	w = newWard(t)
	w.table = "morphine | 5 mg IV | 8 mg IO | 10 mg PO"
	w.finds("", "drug_dose", dose, "morphine", "8 mg", "IO")
	w.finds("danger limit.over", "drug_dose", dose, "morphine", "12 mg", "NG")
}
