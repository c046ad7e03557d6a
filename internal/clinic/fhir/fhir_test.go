package fhir_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/fhir"
)

// fields gives some of a translation's fields, as in "dose=1 g every_h=6".
func fields(kind, body string, names ...string) string {
	var found []string
	for _, name := range names {
		if v := gjson.GetBytes(fhir.Translate(kind, []byte(body), 0), name); v.Exists() {
			found = append(found, name+"="+v.String())
		}
	}
	return strings.Join(found, " ")
}

const request = `{"resourceType":"MedicationRequest","authoredOn":"2026-03-01T08:00:00Z","medicationCodeableConcept":{"text":"cloxacillin"},"dosageInstruction":[{%s}]}`

func TestTheUsualWaysOfGivingADosageAreRead(t *testing.T) {
	const sixHourly = `"timing":{"repeat":{"period":6,"periodUnit":"h"}}`
	for dosage, want := range map[string]string{
		`"text":"500 mg by mouth every 6 hours","timing":{"code":{"text":"every 6 hours"},"repeat":{"boundsPeriod":{"start":"2026-03-02"}}}`: "dose=500 mg route=oral every_h=6 start=2026-03-02",
		`"timing":{"code":{"coding":[{"code":"TID"}]}}`:                                 "every_h=8",
		`"timing":{"code":{"coding":[{"code":"Q4H","display":"toutes les 4 heures"}]}}`: "every_h=4",
		`"text":"Take 2 tablets p.o. b.i.d. for 5 days"`:                                "dose=2 tablets route=oral every_h=12 end=2026-03-06T08:00:00Z",
		`"text":"1g IV q8h"`:                               "dose=1 g route=IV every_h=8",
		`"text":"Cloxacillin 1 g three times a day"`:       "dose=1 g every_h=8",
		`"text":"1 g once daily"`:                          "dose=1 g every_h=24",
		`"text":"1 g 6-hourly"`:                            "dose=1 g every_h=6",
		`"text":"1 g IM stat"`:                             "dose=1 g route=IM",
		`"text":"5 mg every 4-6 hours as needed for pain"`: "dose=5 mg shape=as_needed every_h=4 indication=pain",
		`"text":"1 g slowly every 6 hours"`:                "dose=1 g slowly every 6 hours every_h=6",
		`"timing":{"repeat":{"period":4,"periodMax":6,"periodUnit":"h"}},"asNeededBoolean":true`:              "shape=as_needed every_h=4",
		`"timing":{"repeat":{"period":8,"periodUnit":"h","duration":30,"durationUnit":"min"}}`:                "every_h=8",
		`"route":{"coding":[{"code":"34206005"}]},"doseAndRate":[{"doseQuantity":{"value":5,"code":"[iU]"}}]`: "dose=5 units route=SC",
		`"route":{"text":"left eye"}`:                           "route=left eye",
		`"patientInstruction":"Finish the course",` + sixHourly: "every_h=6",
		`"timing":{"repeat":{"period":1,"periodUnit":"d","boundsDuration":{"value":2,"code":"d"}},"event":["2026-03-02"]}`:                               "every_h=24 start=2026-03-02 end=2026-03-03",
		`"doseAndRate":[{"doseQuantity":{"value":10,"unit":"mg/kg"}},{"type":{"coding":[{"code":"ordered"}]},"doseQuantity":{"value":200,"unit":"mg"}}]`: "dose=200 mg",
	} {
		got := fields("drug_order", fmt.Sprintf(request, dosage), "dose", "route", "shape", "every_h", "indication", "start", "end", fhir.Unread)
		if got != want {
			t.Errorf("%s\n got %s\nwant %s", dosage, got, want)
		}
	}
}

func TestWordsMayRepeatARateOrATimingAndAddToIt(t *testing.T) {
	const eightHourly = `,"timing":{"repeat":{"period":8,"periodUnit":"h"}}`
	for _, dosage := range []string{
		`"text":"Run at 125 ml/h continuously","doseAndRate":[{"rateQuantity":{"value":125,"unit":"mL/h"}}]`,
		`"text":"15 mg/kg q8h"`,
		`"text":"1 g/8h"` + eightHourly,
		`"text":"1 g q8h until afebrile"` + eightHourly,
		`"text":"1 g q8h as needed for sleep","asNeededBoolean":true` + eightHourly,
		`"patientInstruction":"Weigh yourself daily, and rest if needed"` + eightHourly,
	} {
		if got := fields("drug_order", fmt.Sprintf(request, dosage), fhir.Unread); got != "" {
			t.Errorf("%s: got %s", dosage, got)
		}
	}
}

func TestWordsThatMayMeanMoreDosesOrFewerAreNotPassedOver(t *testing.T) {
	const eightHourly = `,"timing":{"repeat":{"period":8,"periodUnit":"h"}}`
	for _, dosage := range []string{
		`"text":"1 g/8h"`, `"text":"1 g/12h IV"`, `"text":"1 g/24h"`, `"text":"125 ml/h"`, `"text":"5 mcg/kg/min"`,
		`"text":"1 l continuous"`, `"text":"40 mg/kg/day tid"`, `"text":"5 mg q4h or as needed"`,
		`"text":"1 g q6h until afebrile"` + eightHourly,
		`"text":"1 g q8h as needed for sleep"` + eightHourly,
		`"timing":{"code":{"coding":[{"code":"BID"}],"text":"three times a day"}}`,
		`"timing":{"repeat":{"frequency":"3","period":1,"periodUnit":"d"}}`,
	} {
		if fields("drug_order", fmt.Sprintf(request, dosage), fhir.Unread) == "" {
			t.Errorf("%s is read as %s", dosage, fields("drug_order", fmt.Sprintf(request, dosage), "dose", "shape", "every_h"))
		}
	}
}

func TestATimingThatIsNotUnderstoodIsNeverGuessedAndIsGivenInWords(t *testing.T) {
	for dosage, shown := range map[string]string{
		`"text":"1 g every 6 hours until afebrile"`:                               "until afebrile",
		`"text":"1 g every 4 to 6 hours"`:                                         "4 to 6",
		`"text":"1 g daily for 3 days then twice daily"`:                          "then",
		`"text":"do not give every 6 hours"`:                                      "do not",
		`"text":"1 g every 6 hours for pain"`:                                     "for pain",
		`"text":"1 g stat, every 8 hours"`:                                        "stat",
		`"text":"1 g twice weekly"`:                                               "twice",
		`"text":"1 g 4-6 hourly"`:                                                 "4-6",
		`"text":"1 g 2-3 times daily"`:                                            "2-3",
		`"text":"1 g once or twice daily"`:                                        "once or",
		`"text":"4 g/day every 6 hours"`:                                          "g/day",
		`"text":"1 g daily for 10 minutes"`:                                       "10 minutes",
		`"text":"1 g 3 daily"`:                                                    "3 daily",
		`"text":"1 g every 0 hours"`:                                              "every 0",
		`"text":"1 g every 1.5 hours"`:                                            "1.5",
		`"text":"4 g daily in 4 doses"`:                                           "4 doses",
		`"text":"4 g/day every 6 hours, 1 g daily"`:                               "g/day",
		`"text":"1 g for 5 days"`:                                                 "5 days",
		`"text":"1 g prn","asNeededBoolean":false`:                                "prn",
		`"text":"twice daily","timing":{"repeat":{"period":6,"periodUnit":"h"}}`:  "twice daily, every 6 h",
		`"timing":{"code":{"text":"BID"},"repeat":{"period":1,"periodUnit":"d"}}`: "BID, every 1 d",
		`"timing":{"code":{"coding":[{"code":"BED"}]}}`:                           "BED",
		`"timing":{"repeat":{"timeOfDay":["08:00:00","20:00:00"]}}`:               "at 08:00:00, 20:00:00",
		`"timing":{"repeat":{"count":3,"period":8,"periodUnit":"h"}}`:             "every 8 h, 3 doses in all",
		`"timing":{"repeat":{"period":1,"periodUnit":"mo"}}`:                      "every 1 mo",
		`"text":"40 mg daily"},{"text":"20 mg daily"`:                             "40 mg daily; then 20 mg daily",
		`"modifierExtension":[{"url":"urn:hold"}]`:                                "urn:hold",
	} {
		if got := fields("drug_order", fmt.Sprintf(request, dosage), fhir.Unread); !strings.Contains(got, shown) {
			t.Errorf("%s: got %q, which lacks %q", dosage, got, shown)
		}
	}
}

func TestAnAllergysCodesAndNegationsAreRead(t *testing.T) {
	const snomed = `"code":{"coding":[{"system":"http://snomed.info/sct","code":%s}]}`
	for body, want := range map[string]string{
		fmt.Sprintf(snomed, `"716186003","display":"No known allergy (situation)"`):                                                             "substance=no known allergies",
		fmt.Sprintf(snomed, `"409137002"`):                                                                                                      "substance=no known allergies",
		fmt.Sprintf(snomed, `"429625007","display":"No known food allergy"`):                                                                    "substance=food verificationStatus=refuted",
		fmt.Sprintf(snomed, `"1631000175102"`):                                                                                                  "substance=not asked",
		fmt.Sprintf(snomed, `"91936005"`):                                                                                                       "substance=penicillin",
		`"code":{"coding":[{"system":"urn:local","code":"723"}]}`:                                                                               "",
		`"code":{"text":"NKDA","coding":[{"display":"No known drug allergy"}]}`:                                                                 "substance=NKDA",
		`"code":{"text":"Penicillin","coding":[{"display":"Drug allergy (disorder)"},{"display":"Allergy to penicillin"}]}`:                     "substance=Penicillin",
		`"code":{"text":"Eggs"},"category":["food"]`:                                                                                            "substance=Eggs category=no_drug",
		`"code":{"text":"Gelatin"},"category":["food","medication"]`:                                                                            "substance=Gelatin",
		fmt.Sprintf(snomed, `"716186003"`) + `,"reaction":[{"substance":{"text":"codeine"},"manifestation":[{"coding":[{"display":"Rash"}]}]}]`: "substance=codeine reaction=Rash",
	} {
		if got := fields("allergy", "{"+body+"}", "substance", "reaction", "category", "verificationStatus"); got != want {
			t.Errorf("%s\n got %s\nwant %s", body, got, want)
		}
	}
}

func FuzzAnyBodyTranslatesToAnObjectOrNothing(f *testing.F) {
	f.Add("drug_order", fmt.Sprintf(request, `"text":"1 g q6h x 2 d","timing":{"repeat":{"period":1e999,"periodUnit":"h"}}`))
	f.Add("drug_dose", `{"request":{"reference":"/"},"dosage":[[]]}`)
	f.Add("allergy", `{"reaction":{"substance":7},"code":[{}]}`)
	f.Fuzz(func(t *testing.T, kind, body string) {
		if translated := fhir.Translate(kind, []byte(body), 0); translated != nil && !json.Valid(translated) {
			t.Errorf("%s", translated)
		}
	})
}
