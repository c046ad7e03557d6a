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
		"Haddad, Amal\n":                                        "must be 4 to 12 digits",
		"Name\nHaddad, Amal\n":                                  "line 2 has too many columns",
		"Amal\nAMAL\n":                                          "listed twice",
		strings.Repeat("a", 61):                                 "at most 60 characters",
		"Name,PIN\n,1234\n":                                     "has no name",
		"\n":                                                    "list 1 to",
	} {
		carers, err := ReadCarers([]byte(text))
		if err == nil {
			err = CheckCarers(carers)
		}
		got := fmt.Sprint(carers)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
