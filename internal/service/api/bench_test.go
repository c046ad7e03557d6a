package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/core/server"
)

// fill writes so many events to each of some patients.
func (s *site) fill(prefix string, patients, each int) {
	var lines []string
	for i := range patients * each {
		key := fmt.Sprint(prefix, i%patients)
		lines = append(lines, []string{
			line(key, "vitals", `{"pulse":96,"systolic":110,"diastolic":70,"resp":18,"spo2":97,"by":"Nurse Li"}`),
			line(key, "drug_dose", `{"drug":"ketamine","dose":"20 mg","route":"IV","by":"Nurse Li"}`),
			line(key, "note", `{"text":"Dressing changed. The wound is clean and dry, and the pulses below it are good. Drinking, not yet eating."}`),
		}[i/patients%3])
	}
	for batch := range slices.Chunk(lines, 20_000) {
		s.write(0, batch...)
	}
}

// timed reports the 99th percentile of a request.
func (s *site) timed(b *testing.B, path string, before func()) {
	var times []time.Duration
	for b.Loop() {
		before()
		start := time.Now()
		if w := s.do(request{path: v1 + path, unread: true}); w.Code != http.StatusOK {
			b.Fatal(w.Code)
		}
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkLongChart has three callers at once ask for the end of half a million readings.
func BenchmarkLongChart(b *testing.B) {
	for path, lineOf := range map[string]func(n int) string{
		"fridge/F":  func(n int) string { return fridgeLine("F", n) },
		"patient/P": func(n int) string { return line("P", "vitals", fmt.Sprintf(`{"pulse":%d,"spo2":97}`, 60+n%40)) },
	} {
		b.Run(path, func(b *testing.B) {
			s := newSite(b, 1, server.Config{})
			for range 25 {
				lines := make([]string, 20_000)
				for n := range lines {
					lines[n] = lineOf(n)
				}
				s.write(0, lines...)
			}
			s.await(v1+"status", fields{"state": "whole"})
			b.ReportAllocs()
			for b.Loop() {
				var reading sync.WaitGroup
				for range 3 {
					reading.Go(func() {
						s.expect(request{path: v1 + "charts/" + path + "?last=10"}, http.StatusOK, fields{"records": "500000"})
					})
				}
				reading.Wait()
			}
		})
	}
}

func BenchmarkReads(b *testing.B) {
	s := newSite(b, 1, server.Config{})
	s.fill("long-", 100, 2000)
	s.fill("short-", 3000, 300)
	s.fill("huge-", 1, 100_000)
	s.await(v1+"status", fields{"state": "whole"})
	b.Run("chart of 2000", func(b *testing.B) { s.timed(b, "charts/patient/long-7", func() {}) })
	b.Run("chart of 100000", func(b *testing.B) { s.timed(b, "charts/patient/huge-0", func() {}) })
	b.Run("board, cold", func(b *testing.B) { s.timed(b, "board", func() { s.api.cases.Release += "+" }) })
	b.Run("board, after 60 writes", func(b *testing.B) { s.timed(b, "board", func() { s.fill("short-", 60, 1) }) })
	b.Run("chart of 2000 beside one of 100000", func(b *testing.B) {
		var reading sync.WaitGroup
		ctx, stop := context.WithCancel(b.Context())
		reading.Go(func() {
			for ctx.Err() == nil {
				s.do(request{path: v1 + "charts/patient/huge-0", unread: true})
			}
		})
		s.timed(b, "charts/patient/long-7", func() {})
		stop()
		reading.Wait()
	})
}
