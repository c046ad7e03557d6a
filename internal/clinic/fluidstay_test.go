package clinic_test

import (
	"fmt"
	"testing"
	"time"
)

func TestABalanceBesideADischargeWhoseTimeIsInDoubtIsMarked(t *testing.T) {
	for _, c := range []struct {
		clockBack time.Duration
		filed     bool
		marked    int
	}{{26 * time.Hour, false, 1}, {26 * time.Hour, true, 0}, {0, false, 0}} {
		s := inOutage()
		s.Write(1, "P", "fluid_balance", `{"oral_ml":50}`) // which surely came before the discharge
		s.Write(1, "P", "discharge", `{"outcome":"home"}`)
		if c.clockBack > 0 {
			misdate(s, -c.clockBack)
		}
		drink := s.Write(2, "P", "fluid_balance", `{"oral_ml":100}`)
		back := s.Write(3, "P", "register", `{"admit":true,"stay":"new"}`)
		s.Write(3, "P", "fluid_balance", `{"oral_ml":200,"stay":%q}`, back)
		if c.filed {
			s.Write(3, "P", "filing", `{"records":[%q],"stay":%q}`, drink, back)
		}
		equal(t, fmt.Sprint("the fluids in doubt of ", c), len(patient(t, s, "P").FluidsInDoubt), c.marked)
	}
}
