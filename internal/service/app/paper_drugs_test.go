package app

import "testing"

func TestThePaperHasEachDrugOnceAndNothingDueForTheDead(t *testing.T) {
	a := newOffline(t)
	a.write("P", "drug_order", `"body":{"drug":"morphine","every_h":4}`)
	a.write("P", "drug_dose", `"body":{"drug":"Morphine sulfate"}`)
	a.write("P", "drug_dose", `"body":{"drug":"Morphine"}`)
	a.write("P", "discharge", `"body":{"outcome":"died"}`)
	if paper := ask[Paper](a, "paper", `"P"`); len(paper.Courses) != 1 || paper.Courses[0].Doses != 2 || len(paper.Orders) != 0 {
		t.Errorf("the drugs are %+v, and the orders %+v", paper.Courses, paper.Orders)
	}
}
