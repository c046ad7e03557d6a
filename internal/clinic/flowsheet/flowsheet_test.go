package flowsheet_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/flowsheet"
)

func TestFluidsAreSummedByTheDayOfCare(t *testing.T) {
	s := clinictest.New()
	s.Write(1, "P", "register", `{"admit":true}`)
	s.Write(1, "P", "fluid_balance", `{"iv_ml":7000}`) // over three days ago, by the end
	s.Now = s.Now.Add(80 * time.Hour)
	s.Write(1, "P", "fluid_balance", `{"iv_ml":1000,"urine_ml":"250","drain_ml":"a little"}`)
	s.Write(1, "P", "fluid_balance", `{"oral_ml":200,"at":%d}`, s.Now.Add(-30*time.Hour).UnixMilli())
	s.Write(1, "P G1", "transfusion", `{"volume_ml":450}`)
	s.Write(1, "P G2", "transfusion", `{}`)
	s.Write(1, "P", "surgery", `{"blood_loss_ml":800}`)
	s.Write(1, "P", "correction", `{"target":%q}`, s.Write(1, "P", "fluid_balance", `{"urine_ml":2500}`))
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	const want = "[{1450 1050 map[blood:450 iv:1000 surgery:800 urine:250] 2} {200 0 map[oral:200] 0}]"
	if got := fmt.Sprint(flowsheet.Fluids(p.LastStay.Records, s.Now.UnixMilli())); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAColumnsScoreCountsReadingsFromBeforeTheGrid(t *testing.T) {
	s := clinictest.New()
	for _, body := range []string{`{"gcs":12}`, `{"pulse":115,"temp":"warm"}`, `{"pulse":80}`} {
		s.Write(1, "P", "vitals", "%s", body)
	}
	p, err := clinic.Site{Read: s.Read}.Patient("P")
	if err != nil {
		t.Fatal(err)
	}
	columns := flowsheet.Vitals(p.VitalsInOrder, 2, p.Identity, earlywarning.TableOf(""))
	if len(columns) != 2 || columns[0].Score.Points != p.Flag.Points || columns[1].Score.Points != 5 {
		t.Fatalf("got %+v", columns)
	}
	if columns[0].Cells["pulse"].Abnormal || !columns[1].Cells["pulse"].Abnormal || columns[1].Cells["temp"] != (flowsheet.Cell{Text: "warm", Abnormal: true}) {
		t.Errorf("got %+v", columns)
	}
}
