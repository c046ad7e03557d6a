package server

import "testing"

func TestChartsAreFarOffOnlyWhileAVeryLargeBacklogIsOwed(t *testing.T) {
	c := newCrowd(t, 200)
	c.declare(400, c.phones...)
	if !c.ChartsAwaitPhones() || c.ChartsFarOff() {
		t.Error("an ordinary site's readers must wait, and have their charts' pages hurried")
	}
	c.declare(4000, c.phones...)
	if !c.ChartsFarOff() {
		t.Error("readers fold their charts in vain while 800,000 writes are owed")
	}
}
