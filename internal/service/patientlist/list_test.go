package patientlist

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

var now = time.Date(2026, time.March, 10, 12, 0, 0, 0, time.FixedZone("site", 3*60*60))

// understood puts a list in a line for each row, or gives its error.
func understood(text string, order DateOrder) string {
	return describe(Read([]byte(text), order, nil, Site{Now: now}))
}

func describe(list List, err error) string {
	if err != nil {
		return err.Error()
	}
	var rows []string
	for _, p := range list.Patients {
		row := p.Wristband
		for _, meaning := range slices.Sorted(maps.Keys(p.Fields)) {
			row += " " + meaning + "=" + p.Fields[meaning]
		}
		switch p.State {
		case Refused:
			row = fmt.Sprintf("line %d: %s", p.Line, p.Problem)
		case Known:
			row = "again"
		}
		rows = append(rows, row)
	}
	return strings.Join(rows, "\n")
}

func TestAFileAsPeopleSaveItReadsLikeACleanOne(t *testing.T) {
	const clean = "Wristband,Name,Sex,Age\n007,\"Park, Zoé\",female,34\nP-2,Li Wei,male,6 months\n"
	const tabs = "Wristband\tName\tSex\tAge\r\n007\tPark, Zoé\tF\t34\r\nP-2\tLi Wei\tM\t6 months\r\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)
	semicolons := strings.ReplaceAll(tabs, "\t", ";")
	want := "007 age=34 name=Park, Zoé sex=female\nP-2 age=6 months name=Li Wei sex=male"
	for name, text := range map[string]string{
		"clean":             clean,
		"a byte-order mark": "\ufeff" + clean,
		"an old Mac":        strings.ReplaceAll(clean, "\n", "\r"),
		"pasted":            tabs,
		"UTF-16":            wide,
		"semicolons":        "sep=;\r\n" + semicolons,
		"bars":              strings.ReplaceAll(tabs, "\t", "|"),
		"titles":            "Ridge, east tent;;;\nMonday, morning;;;\nPatients;;;\nName;;;\n;;;\n" + semicolons + ";;;\n",
		"a margin":          ",Patient ID,Full name,Gender,Age (years),,\n,'007,\"Park, Zoe\u0301\",Femme,34,,\n,P-2, Li  Wei ,H,6 months,,",
		"Spanish":           "Pulsera;Nombre;Sexo;Edad\n007;Park, Zoé;M;34\nP-2;Li Wei;H;6 months",
		"printed pages":     strings.Replace(clean, "P-2", "Wristband,Name,Sex,Age\nP-2", 1),
		"split names":       "ID,First name,Surname,Sex,Age,Age (months)\n007,\"Park,\",Zoé,f,34,\nP-2,Li,Wei,m,0,6",
	} {
		if got := understood(text, ""); got != want {
			t.Errorf("%s: got\n%s", name, got)
		}
	}
}

func TestWhatCannotBeUsedIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                        "no row has headings",
		"P-1,Zoé,34":                              "no row has headings",
		"Title\nName,Age\nZoé,34":                 `line 2: no column is headed "Wristband"`,
		"ID,Name":                                 "no patients under them",
		"ID,Name\n1,Zo\xe9":                       `not UTF-8 text; save it as "CSV UTF-8"`,
		"PK\x03\x04":                              "a spreadsheet's own file",
		"position,id,key,body\n1,2,3,4":           "export them as jsonl",
		"ID,Name\n1,\"Zoé\n2,Li":                  "line 2 has a quotation mark that is never closed",
		"ID,Name\n1,Park, Zoé\n2,Li":              "line 2: It has more cells than there are headings. Head every column, and put a cell that has a comma in quotation marks.\n2 name=Li",
		"ID\tName\n1\t\"Bo\" Park\n2\tLi":         "line 2 has a cell that starts with a quotation mark and does not end with one",
		"ID,Name,Ward\n1,\"Bo\" Park,A":           "line 2 has a cell that starts with a quotation mark",
		"ID,Ward,Name\n1,A,Bo\n2,\",Zoé\n3,\",Li": "line 3 has a quotation mark that stands for the cell above",
		"ID,Name,Ward\n1,Bo,A\n2,Zoé,\"\n3,Li,\"": "line 3 has a quotation mark that stands for the cell above",
		"ID,Name,Notes\n1, \"Zoé \"\"Zo\"\"\",\"a,\nb\"\n2,Li,6'1\"\n3,Bo,":            "1 name=Zoé \"Zo\" note=a, b\n2 name=Li note=6'1\"\n3 name=Bo",
		"ID,Age\n1,45M\n2,34 H\n3,18m":                                                 "line 2: Age: \"45M\" is not an age such as 34 or \"6 months\".\nline 3: Age: \"34 H\" is not an age such as 34 or \"6 months\".\n3 age=18m",
		"ID,Medication allergies,Alergias conocidas,No known allergies\n1,sulfa,egg,x": "1 allergies=sulfa; egg note=No known allergies: x",
		"\"Ridge\" tent\nID,Name\n1,Li":                                                "line 1 has a cell that starts with a quotation mark",
		"ID,Sexo\n1,M":                                                                 `line 2: Sexo: "M" could be masculino or mujer`,
		"ID,Sexo\n1,Hombre\n2,m.":                                                      `line 3: Sexo: "m." could be masculino or mujer`,
		"ID,Sexo\n1,H":                                                                 `line 2: Sexo: "H" could be hombre or hembra`,
		"ID,Sexo\n1,M\n2,F":                                                            "1 sex=male\n2 sex=female",
		"ID,Sexo\n1,H.\n2,M.":                                                          "1 sex=male\n2 sex=female",
		"ID,Sexo\n1,H\n2,Mujer":                                                        "1 sex=male\n2 sex=female",
		"ID,Sex\n1,M":                                                                  "1 sex=male",
		"ID,Sexo\n1,V\n2,H":                                                            "1 sex=male\n2 sex=female",
		"ID,Sexo\n1,V\n2,M":                                                            "1 sex=male\n2 sex=female",
		"ID,Name\n\n,Zoé":                                                              "line 3: It has no wristband.",
		"ID,Name\n1.23457E+11,Zoé":                                                     "line 2: The spreadsheet has changed its wristband",
		"ID,Name\nTotal,25":                                                            "line 2: It is a total",
		"ID,Name\nEast tent":                                                           "line 2: It has only one cell",
		"ID,Name\nP-1,Zoé\np1,Li":                                                      "line 2: Line 3 has this wristband too, with other details.\nline 3: Line 2 has",
		"ID,Name\nP-1,Zoé\np1,Zoé":                                                     "P-1 name=Zoé\nagain",
		"ID,Sex,Age\n1,34,2 Apr":                                                       `line 2: Sex: "34" is not female, male or other. Age: "2 Apr" is not an age`,
		"ID,Blood group,Triage\n1,Q+,P1":                                               `"Q+" is not a blood group such as O+ or AB-. Triage: "P1" is not red`,
		"ID,Name,Outcome\n1,Zoé,died":                                                  `line 2: Outcome: "died" says that this patient has left`,
		"ID,Allergy (drug),Allergy (food)\n1,sulfa,egg":                                "1 allergies=sulfa; egg",
		"ID,Village,,Notes\n1,Kisa,x,thin":                                             "1 note=Village: Kisa; x; thin",
		"ID" + strings.Repeat(",a", 1000):                                              "at most 1000 columns",
		"ID,Name\n" + strings.Repeat("1,a\n", 5001):                                    "at most 5000 patients",
	} {
		if got := understood(text, ""); !strings.Contains(got, want) {
			t.Errorf("%.60q: got %q, want %q", text, got, want)
		}
	}
	list, _ := Read([]byte("Title\nID,Village\n1,Kisa"), "", nil, Site{Now: now})
	if got := strings.Join(list.Notes, " "); !strings.Contains(got, `Line 2: column 2, "Village", is not known`) {
		t.Errorf("the notes are %q", got)
	}
}

func TestADateIsReadInOneWayOrNotAtAll(t *testing.T) {
	for _, c := range []struct {
		text  string
		order DateOrder
		want  string
	}{
		{"ID;Born\n1;03/04/1990", "", `line 2: Born: "03/04/1990" could be 3 April or 4 March.`},
		{"ID;Born\n1;03/04/1990", DayFirst, "1 born=1990-04-03"},
		{"ID;Born\n1;03/04/1990", MonthFirst, "1 born=1990-03-04"},
		{"ID;Born (mm/dd/yyyy)\n1;03/04/1990", "", "1 born=1990-03-04"},
		{"ID;Born\n1;3.4.1990\n2;23.4.1990", "", "1 born=1990-04-03\n2 born=1990-04-23"},
		{"ID;Born\n1;3/4/1990\n2;23/4/1990\n3;4/23/1990", "", "could be 3 April or 4 March.\n2 born=1990-04-23\n3 born=1990-04-23"},
		{"ID;Born\n1;4/23/1990", DayFirst, "is not a date"},
		{"ID;Born\n1;04/04/1990\n2;1990-4-3\n3;3 Apr 1990\n4;April 3, 1990\n5;1990\n6;٢٣/٤/١٩٩٠", "",
			"1 born=1990-04-04\n2 born=1990-04-03\n3 born=1990-04-03\n4 born=1990-04-03\n5 born=1990\n6 born=1990-04-23"},
		{"ID;Born\n1;23-Apr-25", "", "does not say which century"},
		{"ID;Born\n1;31/02/1990", "", "is not a date"},
		{"ID;Born\n1;32986", "", "is not a date"},
		{"ID;Born\n1;2027-01-01", "", "nobody here can have been born"},
		{"ID;Admitted\n1;2026-03-09\n2;3/9/26 11:30 PM", MonthFirst, "1 arrived=2026-03-09T00:00:00+03:00\n2 arrived=2026-03-09T23:30:00+03:00"},
		{"ID;Admitted\n1;2026-03-10T13:00", "", "is still to come"},
	} {
		if got := understood(c.text, c.order); !strings.Contains(got, c.want) {
			t.Errorf("%q, %q: got %q, want %q", c.text, c.order, got, c.want)
		}
	}
}
