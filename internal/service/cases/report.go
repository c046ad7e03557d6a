package cases

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/record"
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
	// Early says that it was made in a rebuild, from the charts that are in use or were written on that day.
	Early bool `json:"early,omitempty"`
}

// Report counts one of the site's days, or today if none is named. If it is given a deadline, and the charts have not
// all been read by then, the error is a Progress.
func (x *Index) Report(ctx context.Context, date string, deadline time.Time) (Report, error) {
	return x.report(ctx, date, deadline, x.all.read)
}

// CurrentReport is Report for a reader who need not wait for the charts that are not current, if the day is recent enough.
// Only a record that was written on an earlier day, and dated ahead, could put one of those in it.
func (x *Index) CurrentReport(ctx context.Context, date string, deadline time.Time) (Report, error) {
	return x.report(ctx, date, deadline, x.readCurrent)
}

func (x *Index) report(
	ctx context.Context, date string, deadline time.Time, read func(context.Context, patience, func(*reading) error) error,
) (report Report, _ error) {
	if _, err := daily.ParseDay(date, time.UTC); date != "" && err != nil {
		return report, Refusal{err}
	}
	var siteName string
	if err := x.backend.Do(ctx, func(s *server.Server) { siteName = s.Status().Site }); err != nil {
		return report, err
	}
	wait := patience{until: deadline, entityType: record.PatientType, since: func(now *moment) time.Time {
		day, _ := dayOf(date, now.Now) // the date has been checked
		return day.Start()
	}}
	err := read(ctx, wait, func(r *reading) error {
		table, err := daily.ParseItems(cmp.Or(r.reportItems, daily.DefaultItems))
		if err != nil {
			return err
		}
		day, err := dayOf(date, r.Now)
		if err != nil {
			return err
		}
		if err := r.holdRoomFor(ctx, day); err != nil {
			return err
		}
		counts := daily.Count(table, day, func(yield func(*daily.Patient) bool) { err = r.patientsAround(day, yield) })
		report = Report{
			Site: siteName, Report: counts,
			Made: r.Now.Truncate(time.Second), Ended: !r.Now.Before(day.End()), Standing: r.standing(), Early: r.care != nil,
		}
		return err
	})
	return report, err
}

// dayOf gives the day that has a date, or the present one.
func dayOf(date string, now time.Time) (daily.Day, error) {
	return daily.ParseDay(cmp.Or(date, now.Format(time.DateOnly)), now.Location())
}

// A patient's digest is stored under each bucket of time in which they have something to count, so a report reads only
// those who were here around its day. One with a fact of no end, such as a bed that they are still in, goes under anyTime.
const (
	bucketBits  = 30 // of a time in milliseconds, which makes about twelve days
	mostBuckets = 8  // beyond which a digest goes under anyTime
	anyTime     = "digest/any/"
)

func bucketPrefix(bucket int64) string { return fmt.Sprint("digest/", bucket, "/") }

// prefixesOf gives those that a patient's digest is stored under.
func prefixesOf(patient *daily.Patient) map[string]bool {
	prefixes := map[string]bool{}
	for first, last := range patient.Times() {
		if last>>bucketBits-first>>bucketBits >= mostBuckets || len(prefixes) > mostBuckets {
			return map[string]bool{anyTime: true}
		}
		for bucket := first >> bucketBits; bucket <= last>>bucketBits; bucket++ {
			prefixes[bucketPrefix(bucket)] = true
		}
	}
	return prefixes
}

func (to items) addDigest(patient daily.Patient) {
	digest := pack.Encode(patient.Stored())
	for prefix := range prefixesOf(&patient) {
		to[prefix+patient.Key] = digest
	}
}

// prefixesAround gives those under which are all the patients who count on a day.
func prefixesAround(day daily.Day) []string {
	prefixes := []string{anyTime}
	for bucket := day.Start().UnixMilli() >> bucketBits; bucket <= day.End().UnixMilli()>>bucketBits; bucket++ {
		prefixes = append(prefixes, bucketPrefix(bucket))
	}
	return prefixes
}

// holdRoomFor finds the memory for a large report, until its request has been answered.
func (r *reading) holdRoomFor(ctx context.Context, day daily.Day) error {
	// A fact takes some 40 bytes of a digest, and may be listed in four rows, at 80 bytes each.
	const perDigestByte = 8
	var bytes int64
	for _, prefix := range prefixesAround(day) {
		err := r.stored.Scan(prefix, func(_ string, digest []byte) error {
			bytes += perDigestByte * int64(len(digest))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return hold(ctx, bytes)
}

// patientsAround yields at least the patients who count on a day, each once. It keeps none of them.
func (r *reading) patientsAround(day daily.Day, yield func(*daily.Patient) bool) error {
	prefixes, more := prefixesAround(day), true
	for i, prefix := range prefixes {
		err := scan(r.stored, prefix, func(_ string, digest *daily.Stored) error {
			patient := digest.Patient()
			if met := func(earlier string) bool { return prefixesOf(patient)[earlier] }; !slices.ContainsFunc(prefixes[:i], met) {
				more = more && yield(patient)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
