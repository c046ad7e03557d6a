package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestAnExceptionExcusesOnlyWhatItSays(t *testing.T) {
	for _, c := range []struct {
		exception string
		absent    []int // the last first
		excused   bool
	}{
		{"phone b, written off", []int{2}, true},
		{"phone b (former 1f), revoked", []int{2}, true},
		{"phone b (copy ce42), whose place a copy or a backup of it has taken", []int{2}, true},
		{"phone a, written off", []int{2}, false},
		{"phone a, written off", []int{1}, false},
		{"any writes that phone b cannot read from its disk; restart it, and see its log", []int{2}, true},
		{"any writes that phone a cannot read from its disk; restart it, and see its log", []int{2}, false},
		{"3 lost records of the roster, written off", []int{2}, true},
		{"3 lost records of the roster, written off", []int{1}, false},
		{"1 missing entries, written off", []int{1}, true},
		{"1 missing entries, written off", []int{1, 0}, false},
		{"2 records that others name, and that have not arrived", []int{1, 0}, true},
		{"2 acts of a revoked server, to be made again or dismissed (a token); see `lifeboat review acts`", []int{2}, false},
		{"what has been written since this server last heard from any phone", []int{2}, false},
	} {
		d := newDay()
		d.export.Exceptions = []string{c.exception}
		for _, i := range c.absent {
			drop(d.export, i)
		}
		if broken := d.judge().Broken(); slices.Contains(broken, wholeAsOf) == c.excused || slices.Contains(broken, exceptionKnown) {
			t.Errorf("%+v broke %v", c, broken)
		}
	}
}

func TestAnUnknownExceptionFailsTheRunAndExcusesNothing(t *testing.T) {
	for _, exception := range []string{"7 things of a new kind", "phone a, in a new plight"} {
		d := newDay()
		d.export.Exceptions = []string{exception}
		if broken := d.judge().Broken(); !slices.Equal(broken, []Claim{exceptionKnown}) {
			t.Errorf("%q broke %v", exception, broken)
		}
		drop(d.export, 1)
		if broken := d.judge().Broken(); !slices.Contains(broken, wholeAsOf) || !slices.Contains(broken, gapsListed) {
			t.Errorf("with a write absent, %q broke only %v", exception, broken)
		}
	}
}

func TestACountedExceptionExcusesOnlyTheWritesThatTheServerNames(t *testing.T) {
	const exception = "1 missing entries, written off"
	for name, c := range map[string]struct {
		excepted record.Excepted
		excused  bool
	}{
		"its id":           {record.Excepted{IDs: [][2]string{{"a-boot-1", "a-boot-1"}}}, true},
		"its position":     {record.Excepted{Positions: []record.Range{{First: position(2), Last: position(2)}}}, true},
		"another id":       {record.Excepted{IDs: [][2]string{{"a-boot-2", "a-boot-9"}, {"c-boot-0", "c-boot-9"}}}, false},
		"another position": {record.Excepted{Positions: []record.Range{{First: position(4), Last: position(9)}}}, false},
	} {
		d := newDay()
		d.export.Exceptions, d.export.Excepted = []string{exception}, &c.excepted
		drop(d.export, 1)
		d.chart.Exceptions, d.chart.Excepted = []string{exception}, &c.excepted
		d.chart.Holes = []record.Hole{{ID: "a-boot-1", Position: position(2), Entity: "patient/1", Author: "a", Kind: "note"}}
		d.extra = append(d.extra, record.Record{At: 6000, View: &record.View{
			Source: record.Board, State: record.Whole, AsOf: 5000, Exceptions: []string{exception}, Excepted: &c.excepted,
			Rows: []record.Row{{Entity: "patient/1", State: record.Whole, Records: 2}},
		}})
		broken := d.judge().Broken()
		for _, claim := range []Claim{wholeAsOf, gapsListed, noGapsShown, rowIsWhole} {
			if slices.Contains(broken, claim) == c.excused {
				t.Errorf("with %s named, %v is broken: %v", name, claim, !c.excused)
			}
		}
	}
}
