package clinic

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// lateAfter is how long a write may take to reach the server before others should be told of it.
	lateAfter = 10 * time.Minute
	// doseMatters is how long an unseen dose bears on the next one.
	doseMatters = 4 * time.Hour
	// fewLateDoses is how many of a patient's late doses can each have an alert. More share one.
	fewLateDoses = 3
	// andEarlier ends the id of an alert that late doses share.
	andEarlier = "+earlier"
)

// lateArrivals raises doses and allergies that others may have acted without.
func (in *inbox) lateArrivals(k knowledge, h history) {
	late := k.late(h)
	open := in.openCourses(k, late.of(KindDose), h.of(KindAcknowledge))
	isOpen := map[*Record]bool{}
	for _, r := range slices.Concat(open...) {
		isOpen[r] = true
	}
	shared := len(isOpen) > fewLateDoses && !in.site.EachLateDose
	if shared {
		in.raiseShared(open)
	}
	for _, r := range late {
		switch {
		case r.Kind == KindAllergy:
			in.raise(AlertLate, "Arrived late", history{r}, (*Record).Describe)
		case in.site.EachLateDose || isOpen[r] && !shared:
			in.raise(AlertLate, "Arrived late", history{r}, (*Record).Describe).Acknowledged = !isOpen[r]
		}
	}
}

// late picks out the late doses and allergies.
func (k knowledge) late(h history) (late history) {
	var next, nextTerm *Record // the next order or dose, and the first one of a later term
	for _, r := range slices.Backward(h.of(KindAllergy, KindOrder, KindDose)) {
		if next != nil && next.place().Term > r.place().Term {
			nextTerm = next
		}
		if r.Kind != KindOrder && r.Position.Seq != 0 && (r.slowToArrive() || k.missed(nextTerm, r)) {
			late = append(late, r)
		}
		if r.Kind != KindAllergy && r.Position.Seq != 0 {
			next = r
		}
	}
	slices.Reverse(late)
	return late
}

func (r *Record) slowToArrive() bool { return r.entry.Stamped*1000-r.Time > lateAfter.Milliseconds() }

// missed reports whether drugs were ordered or given, under a new server, without a record of the old one.
func (k knowledge) missed(next, old *Record) bool {
	if next == nil || k.saw(next, old) {
		return false
	}
	return old.Kind == KindAllergy || next.Time-old.Time < doseMatters.Milliseconds()
}

// courses sorts doses by drug, with those given apart from those withheld. In each course the latest comes first.
func courses(doses history) (all []history) {
	type course struct {
		drug  string
		given bool
	}
	index := map[course]int{}
	at := make(map[*Record]int64, len(doses))
	for _, r := range slices.Backward(doses) {
		c := course{cmp.Or(r.Drug(), r.Field("order")), r.Given()}
		if _, known := index[c]; !known {
			index[c] = len(all)
			all = append(all, nil)
		}
		at[r] = r.At()
		all[index[c]] = append(all[index[c]], r)
	}
	for _, course := range all {
		slices.SortStableFunc(course, func(a, b *Record) int { return cmp.Compare(at[b], at[a]) })
	}
	return all
}

// openCourses gives the late doses that nobody has acknowledged. Acknowledging a shared alert covers each dose that it
// names, and the earlier ones of that course which its author held: one that turns up afterwards is raised.
func (in *inbox) openCourses(k knowledge, doses, acknowledgements history) (open []history) {
	naming := map[string]history{}
	for _, ack := range acknowledgements {
		if ids, shared := strings.CutSuffix(ack.Field("alert"), andEarlier); shared {
			for id := range strings.SplitSeq(strings.TrimPrefix(ids, AlertLate+":"), "+") {
				naming[id] = append(naming[id], ack)
			}
		}
	}
	for _, course := range courses(doses) {
		var covering, left history
		for _, r := range course {
			id := r.ID.String()
			covering = head(append(covering, naming[id]...), reach(len(doses)))
			held := slices.ContainsFunc(covering, func(ack *Record) bool { return k.saw(ack, r) })
			if !held && naming[id] == nil && !in.acked[AlertLate+":"+id] {
				left = append(left, r)
			}
		}
		if len(left) > 0 {
			open = append(open, left)
		}
	}
	return open
}

// raiseShared names the latest dose of each course, which is what the next one depends on, and counts the rest.
func (in *inbox) raiseShared(open []history) {
	var latest history
	size := map[*Record]int{}
	total := 0
	for _, course := range open {
		latest = append(latest, course[0])
		size[course[0]] = len(course)
		total += len(course)
	}
	a := in.raise(AlertLate, strconv.Itoa(total)+" doses arrived late", latest, func(r *Record) string {
		if size[r] == 1 {
			return describeDose(r)
		}
		return describeDose(r) + " (the last of " + strconv.Itoa(size[r]) + ")"
	})
	a.ID += andEarlier
	a.Acknowledged = false
}
