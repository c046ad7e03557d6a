package enrolment

import (
	"fmt"
	"strings"
	"testing"
)

func TestAListOfCarersIsReadOrTheCauseIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"Amal  Haddad\nBea\n":                                   "[{Amal Haddad } {Bea }]",
		"\ufeffAmal;0123\r\nBea\r\n":                            "[{Amal 0123} {Bea }]",
		"Ward,First name,Last name,PIN\nICU,Amal,Haddad,4321\n": "[{Amal Haddad 4321}]",
		"Staff list\nName\tWard\nأمل\tICU\n":                    "[{أمل }]",
		"الاسم,اسم القسم\nأمل,الجراحة\n":                        "[{أمل }]",
		"Haddad, Amal\n":                                        "must be 4 to 12 digits",
		"Name\nHaddad, Amal\n":                                  "line 2 has too many columns",
		"Ada 482913\n":                                          "line 1: the name",
		"Bo,1234\nAda (PIN 482 913)\n":                          "line 2: the name",
		"Name,PIN\nNurse 1024,\n":                               "[{Nurse 1024 }]",
		"Bo, 1234\nسامي، ٤٨٢٩١٣\n":                              "[{Bo 1234} {سامي 482913}]",
		"Name,PIN code\nAda,482913\n":                           "[{Ada 482913}]",
		"Nom complet;Code PIN\nAda;482913\n":                    "[{Ada 482913}]",
		"ПІБ\tПІН-код\nАда\t482913\n":                           "[{Ада 482913}]",
		"Carer\tPIN\nAda\t482913\n":                             "[{Ada 482913}]",
		"Staff\nAda\n":                                          "{[{Ada }]",
		"Name,Code\nAda,482913\n":                               `line 1: if the column "Code" has PINs`,
		"Name,Geheimzahl\nAda,482913\n":                         `left out: 2, "Geheimzahl"`,
		"Ada\nName\nBo\n":                                       "before the headings on line 2",
		"Name,Shifts\nAda,5\nTotal,5\n":                         "line 3: This line is a total",
		"Name\nAda\n#N/A\n":                                     "line 3: This line has what is left of a formula",
		"Name,PIN,Nom,NIP\nAda,1234,Bo,4321\n":                  "comes twice",
		"Amal\nAMAL\n":                                          "listed twice",
		strings.Repeat("a", 61):                                 "at most 60 characters",
		"Name,PIN\n,1234\n":                                     "has no name",
		"\n":                                                    "list 1 to",
	} {
		list, err := ReadCarers([]byte(text))
		if err == nil {
			err = CheckCarers(list.Carers)
		}
		got := fmt.Sprint(list)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
