package clinic_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// respell changes the last write's first entity to one that Story.Write cannot name.
func respell(s *clinictest.Story, entityType, key string) {
	s.Entries[len(s.Entries)-1].Entities[0] = event.Entity{Type: entityType, Key: key}
}

func substances(p *clinic.Patient) (found []string) {
	for _, a := range p.Allergies {
		found = append(found, a.Substance)
	}
	return found
}

func openKinds(alerts []record.Alert) (kinds []string) {
	for _, a := range alerts {
		if !a.Acknowledged {
			kinds = append(kinds, a.Kind)
		}
	}
	return kinds
}

func boardOf(t *testing.T, site clinic.Site, key, ward string) (keys []string) {
	t.Helper()
	family, err := site.Family(key)
	if err != nil {
		t.Fatal(err)
	}
	var all []clinic.Summary
	for _, sum := range family {
		all = append(all, sum)
	}
	for _, sum := range clinic.Board(all, ward) {
		keys = append(keys, sum.Key)
	}
	return keys
}

func TestEverySpellingOfAWristbandIsOneChart(t *testing.T) {
	for _, spelling := range []string{"p-104", "P104", "P-104 ", " P - 104", "Ｐ－１０４", "P-١٠٤", "P-۱۰۴", "P-१०४", "P–104", "P-104\u200f", "P\u00a0104"} {
		s := clinictest.New()
		s.Write(1, "P-104", "register", `{"name":"Amina"}`)
		s.Write(2, "?", "allergy", `{"substance":"latex"}`)
		respell(s, "patient", spelling)
		for _, key := range []string{"P-104", spelling, "p 104"} {
			p := patient(t, s, key)
			equal(t, spelling+" under "+key, []any{p.Name, substances(p), len(p.Alerts)}, []any{"Amina", []string{"latex"}, 0})
		}
		equal(t, spelling+": the board", boardOf(t, site(s), spelling, ""), []string{"P-104"})
	}
	equal(t, "composed and decomposed", record.KeyOf("É-1"), record.KeyOf("e\u0301-1"))
	for _, pair := range [][2]string{{"1-23", "12-3"}, {"0417", "417"}, {"P-104", "P-1040"}, {"É-1", "E-1"}, {"A-B1", "AB-1"}} {
		equal(t, pair[0]+" is "+pair[1], record.KeyOf(pair[0]) == record.KeyOf(pair[1]), false)
	}
}

func TestTypesKindsAndFieldsAreReadAsMeant(t *testing.T) {
	s := clinictest.New()
	s.Write(0, "P", "register", `{"Name":"Capital Headers","Sex":"M","Ward":"1","Blood Group":"A+","Allergies":"latex"}`)
	s.Write(0, "P", "Allergy", `{"Substance":"morphine"}`)
	s.Write(0, "P", "allergy", `{"substance":"ketamine"}`)
	respell(s, "Patient", "P")
	s.Write(0, "P", "Drug Dose ", `{"drug":"paracetamol"}`)
	s.Write(0, "P", "register", `{"allergies":["NKDA"]}`)
	p := patient(t, s, "P")
	equal(t, "identity", p.Identity, identity.Identity{Name: "Capital Headers", Sex: "M", BloodGroup: "A+"})
	equal(t, "the rest", []any{p.Place.Ward, substances(p), len(p.Doses)}, []any{"1", []string{"latex", "morphine", "ketamine"}, 1})
	equal(t, "the kind as written", p.Timeline[1].WrittenKind(), "Allergy")
}

func TestFoldJoinsTheFormsOfALetter(t *testing.T) {
	for _, pair := range [][2]string{
		{"José Müller", "jose muller"}, {"Nguyễn Đức", "nguyen duc"}, {"Łukasz Sørensen", "lukasz sorensen"}, {"STRASSE", "Straße"},
		{"İpek Işık", "ipek isik"}, {"Οδυσσέας", "ΟΔΥΣΣΕΑΣ"}, {"Алёна", "алена"}, {"أَحْمَد", "احمد"}, {"فاطمة", "فاطمه"},
		{"علی کریم", "علي كريم"}, {"محـــمد", "محمد"}, {"שָׁלוֹם", "שלומ"}, {"タナカ", "たなか"}, {"ﾀﾅｶ", "タナカ"}, {"O’Brien", "obrien"}, {"٤٢", "42"},
	} {
		equal(t, pair[0], words.Fold(pair[0]), words.Fold(pair[1]))
	}
}

// twoOnOneBand has a girl and a man registered as P-201 in one outage.
func twoOnOneBand() (s *clinictest.Story, mans []event.ID) {
	s = clinictest.New()
	s.Offline(1)
	s.Offline(2)
	mans = append(mans, s.Write(2, "P-201", "register", `{"name":"Man","age":52,"blood_group":"AB+","ward":"2"}`))
	mans = append(mans, s.Write(2, "P-201", "drug_order", `{"drug":"morphine","every_h":4}`))
	s.Write(1, "P-201", "register", `{"name":"Girl","age":5,"ward":"1"}`)
	s.Write(1, "P-201", "allergy", `{"substance":"latex"}`)
	return s, mans
}

func splitOff(s *clinictest.Story, keys string, ids ...event.ID) event.ID {
	quoted := []string{}
	for _, id := range ids {
		quoted = append(quoted, `"`+id.String()+`"`)
	}
	return s.Write(3, keys, "split", `{"records":[%s]}`, strings.Join(quoted, ","))
}

func TestTwoPeopleOnOneWristbandAreNeverShownAsOne(t *testing.T) {
	s, mans := twoOnOneBand()
	p := patient(t, s, "P-201")
	equal(t, "identity", p.Identity, identity.Identity{Name: "Man or Girl", Age: "52 or 5"})
	equal(t, "alerts", openKinds(p.Alerts), []string{"identity"})
	equal(t, "withheld", p.GroupWithheld, true)
	equal(t, "the man's records", p.Rivals[0].Records, mans)
	for _, ward := range []string{"1", "2"} {
		equal(t, "board of ward "+ward, boardOf(t, site(s), "P-201", ward), []string{"P-201"})
	}
	s.Write(1, "P-201", "discharge", `{}`)
	equal(t, "after one has left", boardOf(t, site(s), "P-201", "2"), []string{"P-201"})
	s.Write(3, "P-201", "acknowledge", `{"alert":%q}`, p.Alerts[0].ID)
	equal(t, "the group, once acknowledged", patient(t, s, "P-201").BloodGroup, "")
}

func TestASplitGivesEachTheirOwnChartAndCanBeUndone(t *testing.T) {
	s, mans := twoOnOneBand()
	split := splitOff(s, "P-201 P-202", mans...)
	girl, man := patient(t, s, "P-201"), patient(t, s, "P-202")
	equal(t, "girl", []any{girl.Identity, girl.Place.Ward, substances(girl), len(girl.Orders), len(girl.Alerts)},
		[]any{identity.Identity{Name: "Girl", Age: "5"}, "1", []string{"latex"}, 0, 0})
	equal(t, "man", []any{man.Identity, man.Place.Ward, len(man.Allergies), len(man.Orders), len(man.Alerts)},
		[]any{identity.Identity{Name: "Man", Age: "52", BloodGroup: "AB+"}, "2", 0, 1, 0})

	s.Write(3, "P-201", "correction", `{"target":%q}`, mans[1])
	equal(t, "orders, once corrected on the old key", len(patient(t, s, "P-202").Orders), 0)

	late := s.Write(2, "P-201", "drug_dose", `{"drug":"morphine"}`) // his nurse has still heard nothing
	for _, key := range []string{"P-201", "P-202"} {
		equal(t, key+" after a stale write", openKinds(patient(t, s, key).Alerts), []string{"unsorted"})
	}
	second := splitOff(s, "P-201 P-202", late)
	equal(t, "once that is moved", []int{len(patient(t, s, "P-202").Doses), len(patient(t, s, "P-201").Alerts)}, []int{1, 0})

	s.Write(3, "P-202", "correction", `{"target":%q}`, split)
	s.Write(3, "P-202", "correction", `{"target":%q}`, second)
	equal(t, "undone", []string{patient(t, s, "P-201").Name, patient(t, s, "P-202").Name}, []string{"Man or Girl", ""})
}

func TestWhichRegistrationsDisagree(t *testing.T) {
	for _, c := range []struct {
		first, second string
		differ        bool
	}{
		{`{"name":"Amina Yusuf","age":30,"sex":"F"}`, `{"name":"YUSUF, Amína","age":35,"sex":"female"}`, false},
		{`{"name":"Amina"}`, `{"name":"Amina Yusuf","sex":"female"}`, false},
		{`{"name":"Unknown man","sex":"unknown"}`, `{"name":"Bashir","sex":"male"}`, false},
		{`{"born":"1990"}`, `{"born":"1990-04-01"}`, false},
		{`{"name":"Amina Yusuf"}`, `{"name":"Amina Hassan"}`, true},
		{`{"sex":"male"}`, `{"sex":"female"}`, true},
		{`{"age":5}`, `{"age":"٩"}`, true},
		{`{"born":"1990-04-01"}`, `{"born":"1990-04-02"}`, true},
	} {
		s := clinictest.New()
		s.Offline(2)
		s.Write(1, "P", "register", c.first)
		s.Write(2, "P", "register", c.second)
		equal(t, c.first+" against "+c.second, len(patient(t, s, "P").Rivals) == 2, c.differ)
	}
}

func TestOnlyAChangeOfDetailsReplacesAnIdentity(t *testing.T) {
	for second, want := range map[string]string{
		`P {"name":"Bashir"}`: "Bashir", `P {"name":"Bashir","admit":true}`: "Imani or Bashir", `p {"name":"Bashir"}`: "Imani or Bashir",
	} {
		s := clinictest.New()
		key, body, _ := strings.Cut(second, " ")
		s.Write(1, "P", "register", `{"name":"Imani"}`)
		s.Write(1, key, "register", body)
		equal(t, second, patient(t, s, "P").Name, want)
		s.Write(2, "P", "register", `{"name":"Imani Bashir"}`)
		equal(t, second+", settled", len(patient(t, s, "P").Alerts), 0)
	}
}

func TestARegistrationCanEmptyAField(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"name":"Imani","age":30,"blood_group":"A+"}`)
	s.Write(2, "P", "register", `{"clear":["age","blood_group"],"name":null}`)
	p := patient(t, s, "P")
	equal(t, "identity", p.Identity, identity.Identity{Name: "Imani"})
	equal(t, "line", english.Of(clinic.Describe(p.Timeline[1])), "Registered: removed: age, blood group")
}

func TestUndoingAMergeAsksWhoseTheLaterRecordsAre(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "A", "register", `{"name":"Imani"}`)
	s.Write(1, "B", "register", `{"name":"Bashir"}`)
	merge := s.Write(1, "B A", "merge", `{"into":"A"}`)
	allergy := s.Write(2, "A", "allergy", `{"substance":"latex"}`)
	group := s.Write(2, "A", "register", `{"blood_group":"B+"}`)
	s.Write(1, "B A", "correction", `{"target":%q}`, merge)
	s.Write(1, "A", "note", `{"text":"afterwards"}`)
	a, b := patient(t, s, "A"), patient(t, s, "B")
	equal(t, "unsorted", a.Unsorted, []identity.Unsorted{{Other: "B", Records: []event.ID{allergy, group}}})
	equal(t, "in doubt", []any{a.BloodGroup, substances(a), substances(b), openKinds(b.Alerts)},
		[]any{"", []string{"latex"}, []string{"latex"}, []string{"unsorted"}})

	splitOff(s, "A B", allergy)
	a, b = patient(t, s, "A"), patient(t, s, "B")
	equal(t, "sorted", []any{a.BloodGroup, len(a.Allergies), substances(b), len(a.Alerts) + len(b.Alerts)}, []any{"B+", 0, []string{"latex"}, 0})
}

func TestRegisteringAPatientWhoHadLeftAdmitsThem(t *testing.T) {
	for body, want := range map[string][]any{
		`{"admit":true}`:    {"", stays.Place{Ward: "1"}},
		`{"ward":"2"}`:      {"", stays.Place{Ward: "2"}},
		`{"name":"Bashir"}`: {"home", stays.Place{Ward: "1", Bed: "4"}},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"ward":"1","bed":"4"}`)
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		s.Write(2, "P", "register", body)
		p := patient(t, s, "P")
		equal(t, body, []any{p.Discharged, p.Place}, want)
	}
}

func TestAPatientMovedWhereNoPhoneIsKeepsTheirBoardAndBed(t *testing.T) {
	s := clinictest.New()
	staffed := func() clinic.Site {
		site := site(s)
		site.Staffed = func(ward string) bool { return stays.SameWard(ward, "3") || stays.SameWard(ward, "4") }
		return site
	}
	s.Write(1, "P", "register", `{"ward":"3","bed":"7"}`)
	for _, step := range []struct {
		move        string
		place, home stays.Place
	}{
		{`{"ward":"Ward ٣"}`, stays.Place{Ward: "Ward ٣", Bed: "7"}, stays.Place{}},
		{`{"ward":"Wrad 4"}`, stays.Place{Ward: "Wrad 4"}, stays.Place{Ward: "Ward ٣", Bed: "7"}},
		{`{"ward":"3"}`, stays.Place{Ward: "3", Bed: "7"}, stays.Place{}},
	} {
		s.Write(1, "P", "move", step.move)
		sum, _ := staffed().Summary("P")
		var home stays.Place
		if sum.Home != nil {
			home = *sum.Home
		}
		equal(t, step.move, []any{sum.Place, home, boardOf(t, staffed(), "P", "3")}, []any{step.place, step.home, []string{"P"}})
	}
	s.Write(1, "P", "move", `{"ward":"4"}`)
	equal(t, "the old ward's board", boardOf(t, staffed(), "P", "3"), nil)
}

func TestAThousandMergedKeysAreReadOnce(t *testing.T) {
	const keys = 1000
	s := clinictest.Merged(keys)
	reads, counted := 0, site(s)
	counted.Read = func(e event.Entity) ([]event.Entry, error) {
		reads++
		return s.Read(e)
	}
	family, err := counted.Family("P-0")
	equal(t, "folded", []any{err, len(family), reads, len(family["P-7"].Allergies)}, []any{nil, keys, keys, keys})

	reads = 0
	amended, err := counted.Amendments(clinictest.Entity("P-0"))
	equal(t, "amended", []any{err, reads, len(amended.Chains)}, []any{nil, keys, keys})
}

func TestAMergeByItselfMovesAndDischargesNobody(t *testing.T) {
	for kind, body := range map[string]string{"discharge": `{"outcome":"home"}`, "move": `{"ward":"3"}`, "note": `{}`} {
		s := clinictest.New()
		s.Write(1, "A", "register", `{"ward":"1"}`)
		s.Write(1, "B", "register", `{"ward":"2"}`)
		s.Write(1, "B", "triage", `{"category":"red"}`)
		s.Write(1, "A", "triage", `{"category":"green"}`)
		s.Write(1, "A", kind, body)
		s.Write(1, "B A", "merge", `{"into":"A"}`)
		p := patient(t, s, "A")
		equal(t, kind, []any{p.Discharged, p.Triage.Category, openKinds(p.Alerts)}, []any{"", "red", []string{"triage", "place"}})
		equal(t, kind+": the red patient's board", boardOf(t, site(s), "A", "2"), []string{"A"})
		s.Write(2, "A", "discharge", `{"outcome":"home"}`)
		p = patient(t, s, "A")
		equal(t, kind+", settled", []any{p.Discharged, openKinds(p.Alerts)}, []any{"home", []string{"triage"}})
	}
}

// Any order in which phones' outboxes reach the server must give each of two people all of their own records.
func TestASplitAsProposedSortsEveryRecordOfAnOutage(t *testing.T) {
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 1)), clinictest.New()
		s.Offline(1)
		s.Offline(2)
		written := map[event.PhoneID][]string{}
		for i := 0; i < 12 || len(written) < 2; i++ {
			phone := event.PhoneID(1 + random.IntN(2))
			key := []string{"P-1", "p-1", "P1"}[random.IntN(3)]
			if written[phone] == nil {
				s.Write(phone, key, "register", `{"name":"Name %d"}`, phone)
			}
			written[phone] = append(written[phone], fmt.Sprint("drug ", i))
			s.Write(phone, key, "allergy", `{"substance":"drug %d"}`, i)
		}
		leaves := patient(t, s, "P-1").Rivals[random.IntN(2)]
		splitOff(s, "P-1 Q", leaves.Records...)
		for _, key := range []string{"P-1", "Q"} {
			p := patient(t, s, key)
			phone := event.PhoneID(p.Name[len(p.Name)-1] - '0')
			equal(t, fmt.Sprint("seed ", seed, ", ", key), []any{substances(p), len(p.Alerts)}, []any{written[phone], 0})
		}
	}
}
