package enrolment_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lifeboat/internal/service/enrolment"
	"lifeboat/internal/service/sheet"
)

func read(text string) string { return readWith(text, nil) }

func readWith(text string, answers sheet.Answers) string {
	list, err := enrolment.Read([]byte(text), answers)
	if err != nil {
		return err.Error()
	}
	var phones []string
	for _, p := range list.Phones {
		phones = append(phones, strings.TrimSpace(fmt.Sprintf("%s@%s %s", p.Name, p.Ward, p.Problem)))
	}
	return strings.Join(phones, " / ")
}

func TestAListReadsAlikeHoweverItIsSaved(t *testing.T) {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Name\tWard\r\nZoé Park\tHDU\r\nLi Wei\t3\r\n")
	for name, text := range map[string]string{
		"typed":                  "Zoé Park, HDU\nLi Wei,3",
		"headings":               "Name,Ward\nZoé Park,HDU\nLi Wei,3\n",
		"semicolons":             "sep=;\nZoé Park;HDU;;\r\n;;;\r\nLi Wei;3;;\r\n",
		"pasted":                 "\tZoe\u0301\u00a0Park \tHDU\r\tLi  Wei\t3",
		"a role between":         "Zoé Park\tMidwife\tHDU\nLi Wei\tPorter\t3",
		"a title, any order":     "\ufeffNight shift\n\nNo.,WARD,Phone,Full name\n1,HDU,555,Zoé Park\nNo.,WARD,Phone,Full name\n2,3,556,Li Wei",
		"names in two":           "First name;Surname;Unit;Role\nZoé;Park;HDU;Midwife\nLi;Wei;3",
		"quoted":                 `"Zoé Park", "HDU"` + "\n" + `"Li` + "\n" + `Wei","3"`,
		"unknown heading, ruled": "Employee,Ward\n-----,---\nZoé Park,HDU\nLi Wei,3",
		"UTF-16":                 wide,
	} {
		if got := read(text); got != "Zoé Park@HDU / Li Wei@3" {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestWhatIsDoubtfulIsNamedAndStopsNothingElse(t *testing.T) {
	for text, want := range map[string]string{
		"\"Park, Zoé\",HDU\nspare":   "Park, Zoé@HDU / spare@",
		"Park, Zoé\tHDU\nWei, Li\t3": "Park, Zoé@HDU / Wei, Li@3",
		"Park, Zoé;HDU":              "Park, Zoé@HDU",
		"red 9-11, 2":                "red 9@2 / red 10@2 / red 11@2",
		"red 3-1\nblue":              "red 3-1@ red 3-1 counts backwards. / blue@",
		"red 1-2\nred 2, A\n,B":      "red 1@ / red 2@ / red 2@A This name is on line 1 too. / @B This line has no name.",
		"Park, Zoé, HDU\nLi Wei, 3":  "Park@Zoé This line has more columns than the others. Put a name that has a comma in quotation marks. / Li Wei@3",
		"red 1-501":                  "list 1 to 500 phones",
		"Name,Ward\n":                "list 1 to 500 phones",
		"a,1\n\"b,2\nc,3":            "line 2 has a quotation mark that is never closed",
		"Zo\xe9,1":                   `line 1: the list is not UTF-8 text; save it as "CSV UTF-8" or as UTF-8 text, or copy it and paste it`,
	} {
		if got := read(text); got != want {
			t.Errorf("%q: got %s", text, got)
		}
	}
}

func TestALineDoesNotMakeAPhoneOfTwoPeopleOrOfADittoMark(t *testing.T) {
	const ditto = " This line has a mark or word that stands for the cell above. Write that out."
	for text, want := range map[string]string{
		"Name,Name,Ward\nLu,Li,A":                       "Lu Li@A",
		"Ian,A\nJo,\"\"\"\"\nKim,ditto\n〃,B":            `Ian@A / Jo@"` + ditto + " / Kim@ditto" + ditto + " / 〃@B" + ditto,
		"First name,Surname,Ward,Role\nLu,Idem,A,ditto": "Lu Idem@A",
	} {
		if got := read(text); got != want {
			t.Errorf("%q: got %s", text, got)
		}
	}
}

func TestOneTableOfStaffIsToldFromTwo(t *testing.T) {
	type story struct{ text, answer, want string }
	stories := []story{
		{"Name,Ward,Name,Ward\nLu,A,Mo,B\nNa,A,,", "two-tables", "Lu@A / Na@A / Mo@B"},
		{"First name,Surname,First name,Surname\nLu,Li,Mo,Ma", "two-tables", "Lu Li@ / Mo Ma@"},
		{"Ward,Device,Ward,Device\nA,Lu,B,Mo", "two-tables", "Lu@A / Mo@B"},
		{"Name,Ward,Staff,Ward\nLu,A,Mo,A", "two-tables", "Lu@A / Mo@A"},
		{"Name,Ward,Staff,Ward\nLu,A,nurse,A", "one-table", "Lu@A"},
		{"Name,Ward,Phone,Ward\nLu,ICU,0771 234567,icu", "one-table", "Lu@ICU"},
		{"Name,Ward,Phone,Ward\nLu,A,555,A", "one-table", "Lu@A"},
		{"First name,Ward,Surname,Ward\nLu,A,Li,A", "one-table", "Lu Li@A"},
	}
	for _, headings := range []string{
		"Staff,Ward,Staff,Ward", "Phone,Ward,Phone,Ward", "Name,Ward,Full name,Ward", "Name,Ward,Name:,Ward:",
		"Employee,Ward,Employee,Ward", "Staff,Ward,Name,Ward", "Name,Ward,Staff,Ward", "Name,Ward,Nom,Service",
	} {
		stories = append(stories, story{headings + "\nLu,A,Mo,B", "two-tables", "Lu@A / Mo@B"})
	}
	stories = append(stories, story{"Name,Ward,الاسم,القسم\nLu,A,لو,أ", "one-table", "Lu لو@A"})
	for _, s := range stories {
		if got := read(s.text); strings.Count(got, "waits for an answer") != strings.Count(got, "@") {
			t.Errorf("with no answer, %q gives %s", s.text, got)
		}
		if got := readWith(s.text, sheet.Answers{"table-3": s.answer}); got != s.want {
			t.Errorf("as %s, %q gives %s", s.answer, s.text, got)
		}
	}
	const three = "Name,Ward,,Name,Ward,,Name,Ward\nLu,A,,Mo,B,,Na,C"
	if got := readWith(three, sheet.Answers{"table-4": "two-tables", "table-7": "two-tables"}); got != "Lu@A / Mo@B / Na@C" {
		t.Errorf("three tables give %s", got)
	}
	for text, want := range map[string]string{
		"Staff,Ward,Staff,Ward\nLu,A,,":                  "Lu@A",
		"Staff,Ward,Phone,Department\nLu,A,555,Surgery":  "Lu@A",
		"Phone,Ward,Phone\nred,A,555":                    "red@A",
		"Name,Ward,Ward,Staff\nLu,A,North,nurse":         "Lu@A",
		"Staff,Department,Name,Unit\nnurse,Surgery,Lu,3": "Lu@Surgery",
	} {
		if got := read(text); got != want {
			t.Errorf("%q: got %s", text, got)
		}
	}
}
