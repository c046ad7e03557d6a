package cases

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/pack"
)

// A Refusal is a question that cannot be answered as it was put.
type Refusal struct{ error }

// A Report is a day's counts, with all that its reader must know of them.
type Report struct {
	Site string `json:"site"`
	daily.Report
	// Made is when the charts were read. Ended says whether the day was over by then.
	Made     time.Time       `json:"made"`
	Ended    bool            `json:"ended"`
	Standing server.Standing `json:"standing"`
}

// Report counts one of the site's days, or today if none is named. If it is given a deadline, and the charts have not
// all been read by then, the error is a Progress.
func (x *Index) Report(ctx context.Context, date string, deadline time.Time) (report Report, _ error) {
	if _, err := daily.ParseDay(date, time.UTC); date != "" && err != nil {
		return report, Refusal{err}
	}
	var siteName string
	if err := x.backend.Do(ctx, func(s *server.Server) { siteName = s.Status().Site }); err != nil {
		return report, err
	}
	err := x.patients.read(ctx, patience{until: deadline}, func(r *reading) error {
		table, err := daily.ParseItems(cmp.Or(r.reportItems, daily.DefaultItems))
		if err != nil {
			return err
		}
		day, err := daily.ParseDay(cmp.Or(date, r.Now.Format(time.DateOnly)), r.Now.Location())
		if err != nil {
			return err
		}
		patients, err := r.patientsAround(day)
		report = Report{
			Site: siteName, Report: daily.Count(table, day, slices.Values(patients)),
			Made: r.Now.Truncate(time.Second), Ended: !r.Now.Before(day.End()), Standing: r.Standing(),
		}
		return err
	})
	return report, err
}

// A patient's digest is stored under each bucket of time in which they have something to count, so a report reads only
// those who were here around its day. One with a fact of no end, such as a bed that they are still in, goes under anyTime.
const (
	bucketBits  = 30 // of a time in milliseconds, which makes about twelve days
	mostBuckets = 8  // beyond which a digest goes under anyTime
	anyTime     = "digest/any/"
)

func bucketPrefix(bucket int64) string { return fmt.Sprint("digest/", bucket, "/") }

func (to items) addDigest(patient daily.Patient) {
	prefixes := map[string]bool{}
	for first, last := range patient.Times() {
		if last>>bucketBits-first>>bucketBits >= mostBuckets || len(prefixes) > mostBuckets {
			prefixes = map[string]bool{anyTime: true}
			break
		}
		for bucket := first >> bucketBits; bucket <= last>>bucketBits; bucket++ {
			prefixes[bucketPrefix(bucket)] = true
		}
	}
	digest := pack.Encode(patient.Stored())
	for prefix := range prefixes {
		to[prefix+patient.Key] = digest
	}
}

// patientsAround gives at least the patients who count on a day, each once and in order of key.
func (r *reading) patientsAround(day daily.Day) ([]*daily.Patient, error) {
	prefixes := []string{anyTime}
	for bucket := day.Start().UnixMilli() >> bucketBits; bucket <= day.End().UnixMilli()>>bucketBits; bucket++ {
		prefixes = append(prefixes, bucketPrefix(bucket))
	}
	byKey := map[string]*daily.Patient{}
	for _, prefix := range prefixes {
		err := scan(r.stored, prefix, func(key string, digest *daily.Stored) error {
			byKey[key] = digest.Patient()
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b *daily.Patient) int { return cmp.Compare(a.Key, b.Key) }), nil
}
