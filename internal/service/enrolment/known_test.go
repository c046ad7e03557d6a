package enrolment_test

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/service/enrolment"
)

func checkedCarers(text string) ([]enrolment.Carer, error) {
	carers, err := enrolment.ReadCarers([]byte(text))
	if err != nil {
		return nil, err
	}
	return carers, enrolment.CheckCarers(carers)
}

func TestACarersPINIsReadAsAPINOrRefused(t *testing.T) {
	for name, text := range map[string]string{
		"after a space":         "Ada 482913\n",
		"after an Arabic comma": "سامي، 482913\n",
		"under PIN code":        "Name,PIN code\nAda,482913\n",
	} {
		t.Run(name, func(t *testing.T) {
			carers, err := checkedCarers(text)
			knownbug.Expect(t, "Z10", err != nil || carers[0].PIN == "482913", "it is read as %+v", carers)
		})
	}
}

func TestTotalsAndHeadingsAreNotStaff(t *testing.T) {
	for name, text := range map[string]string{
		"a total":          "Name,Ward\nAda,A\nTotal,1\n",
		"a failed formula": "Name,Ward\nAda,A\n#N/A,A\n",
		"a heading":        "Nom complet\nAda\n",
	} {
		t.Run(name+" among carers", func(t *testing.T) {
			carers, err := checkedCarers(text)
			knownbug.Expect(t, "Z12", err != nil || len(carers) == 1, "the carers are %+v", carers)
		})
	}
	t.Run("a total among phones", func(t *testing.T) {
		list, err := enrolment.Read([]byte("Name,Ward\nAda,A\nTotal,1\n"), nil)
		remarked := err != nil || len(list.Notes)+len(list.Questions) > 0
		knownbug.Expect(t, "Z12", remarked || len(list.Phones) == 1 || list.Phones[1].Problem != "", "the phones are %+v", list.Phones)
	})
}
