package patientlist

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestADateIsKeptWhereTheClocksSkipItsMidnight(t *testing.T) {
	havana, err := time.LoadLocation("America/Havana")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := readArrival("8 March 2026", "", now.In(havana)); got != "2026-03-08T01:00:00-04:00" || err != nil {
		t.Errorf("arrived %s, %v", got, err)
	}
	if got, err := readBirth("2026-03-08", "", now.In(havana)); got != "2026-03-08" || err != nil {
		t.Errorf("born %s, %v", got, err)
	}
}
