package control_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/control"
)

func TestEveryTableReadsAsACleanOneHoweverItWasSaved(t *testing.T) {
	replacing := func(pairs ...string) func(string) string { return strings.NewReplacer(pairs...).Replace }
	savings := map[string]func(string) string{
		"as it is": replacing(), "on Windows": replacing("\n", "\r\n"), "on an old Mac": replacing("\n", "\r"),
		"by a word processor": replacing(" ", "\u00a0", "\n", "\u2028"), "among Arabic": replacing("\n", "\u200f\n\u200e"),
		"by PowerShell": func(text string) string {
			saved, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return saved
		},
		"by a spreadsheet": func(text string) string {
			return `"` + strings.TrimSuffix(replacing(`"`, `""`, "\n", "\",,\r\n\"")(text), `"`)
		},
	}
	for setting, clean := range map[string]string{
		roster.SettingDrugs: drugs.EmptySiteTable + "morphine: Zedorol, Zed | 10 mg IV\n", roster.SettingDrugClasses: drugs.DefaultClasses,
		roster.SettingScores: earlywarning.DefaultTable, roster.SettingBeds: surge.EmptyBedTable + "A: 1-19, 20\n", roster.SettingReportItems: daily.DefaultItems,
	} {
		for how, save := range savings {
			if table, err := control.ReadTable(setting, []byte(save(clean))); table != clean || err != nil {
				t.Errorf("%s, saved %s, is read as %.200q: %v", setting, how, table, err)
			}
		}
	}
}

func TestATableOfDrugsIsTakenOrItsFaultIsNamed(t *testing.T) {
	for file, want := range map[string]string{
		"morphine | 60 mg / day": "<nil>", "morphine | 60 mg/24h": "<nil>", "morphine | 1 mg per kg per 24 h IV": "<nil>", "morphine | 60 mg/jour": "<nil>",
		"morphine: Zedorol # ours":       "line 1 has a #",
		"morphine: ١٠ mg":                "is not a drug's name",
		"morphine | 60 mg/12h":           "is not a maximum",
		"# ours\rmorphine | a little":    "ine 2",
		"morphine\nk\xe9tamine":          "line 2: the list is not UTF-8",
		"morphine\n#N/A | 10 mg":         "line 2 has what is left of a formula",
		"\"morphine: a\",\"b\"":          "line 1 starts with a quotation mark",
		"{\\rtf1 morphine}":              "own file",
		strings.Repeat("# .\n", 500_000): "at most",
	} {
		if _, err := control.ReadTable(roster.SettingDrugs, []byte(file)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.40q gives %v, and not %q", file, err, want)
		}
	}
}

func TestAClassWhoseDrugsWouldRunTogetherIsRefused(t *testing.T) {
	for _, file := range []string{"opioids:\tmorphine\tfentanyl", "opioids: morphine | fentanyl", "opioids: morphine NSAIDs: ibuprofen", "opioids: morphine # checked"} {
		if _, err := control.ReadTable(roster.SettingDrugClasses, []byte(file)); !strings.HasPrefix(fmt.Sprint(err), "line 1") {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestASetWithOneDrugUnderTwoNamesIsRefused(t *testing.T) {
	for pair, refused := range map[[2]string]bool{{"morphine", "morphine sulfate"}: true, {"Panadol", "paracetamol"}: true, {"morphine", "paracetamol"}: false} {
		_, err := control.ReadTable("order-sets", fmt.Appendf(nil, "A | %s | | IV | now\nA | %s | | IV | now", pair[0], pair[1]))
		if (err != nil) != refused {
			t.Errorf("%v: %v", pair, err)
		}
	}
}

func TestAFileOfTheWrongKindIsRefusedByName(t *testing.T) {
	for _, c := range []struct{ setting, file, want string }{
		{roster.SettingDrugs, `{"id":"1","body":{"name": "Zawadi Mwangi"}}`, "an export"},
		{roster.SettingDrugs, "Name\nZawadi Mwangi\nOmar Haddad\n", "a list of people"},
		{roster.SettingDrugs, "A: 1-20\n", "a list of beds"},
		{roster.SettingDrugs, "Zedorol Forte:\nKalmex Retard\n", "<nil>"},
		{roster.SettingDrugs, "tranexamic acid\nKalmex Retard\n", "<nil>"},
		{roster.SettingDrugClasses, "A: 1-20\nICU: 1, 2\n", "a list of beds"},
		{roster.SettingBeds, "opioids: morphine, fentanyl\n", "a table of drugs"},
	} {
		if _, err := control.ReadTable(c.setting, []byte(c.file)); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%q as the %s gives %v", c.file, c.setting, err)
		}
	}
}
