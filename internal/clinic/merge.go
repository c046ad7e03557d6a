package clinic

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/event"
)

// A person is the one chart of a patient key and of every key merged with it.
type person struct {
	history
	keys     []string // sorted
	survivor string   // the key that the merges lead to
}

// person reads a patient's chain, and every chain that a standing merge links to it.
func (s Site) person(key string) (person, error) {
	chains := map[string]history{}
	for queue := []string{key}; len(queue) > 0; queue = queue[1:] {
		if _, done := chains[queue[0]]; done {
			continue
		}
		h, err := s.read(event.Entity{Type: PatientType, Key: queue[0]})
		if err != nil {
			return person{}, err
		}
		chains[queue[0]] = h
		for _, r := range h.of(KindMerge) {
			from, into := r.Merged()
			queue = append(queue, from, into)
		}
	}
	if len(chains) == 1 {
		return person{history: chains[key], keys: []string{key}, survivor: key}, nil
	}
	return link(key, chains), nil
}

// link keeps the chains that are still merged with key once every chain's corrections are taken together.
func link(key string, chains map[string]history) person {
	keys := slices.Sorted(maps.Keys(chains))
	var links Links
	for _, r := range together(keys, chains).of(KindMerge) {
		links.Add(r)
	}
	survivor := links.Survivor(key)
	keys = slices.DeleteFunc(keys, func(k string) bool { return links.Survivor(k) != survivor })
	h := together(keys, chains)
	// A merge that was undone in a chain that is now left out must still show as struck.
	for _, r := range h.of(KindMerge) {
		from, into := r.Merged()
		r.Struck = links.Survivor(from) != links.Survivor(into)
	}
	return person{history: h, keys: keys, survivor: survivor}
}

func together(keys []string, chains map[string]history) (h history) {
	for _, k := range keys {
		h = weave(h, chains[k])
	}
	h.strike()
	return h
}

// Merged gives the duplicate and the surviving key of a merge. They are equal if it does not name two patients.
func (r *Record) Merged() (from, into string) {
	from, wanted := r.Key(PatientType), r.Field("into")
	for _, e := range r.Entities {
		if e.Type == PatientType && e.Key != from && (into == "" || e.Key == wanted) {
			into = e.Key
		}
	}
	if into != "" && wanted == from {
		return into, from
	}
	return from, cmp.Or(into, from)
}

// Links follows merges to the key that survives them. The zero value is ready to use.
type Links struct {
	into map[string]string
}

// Add applies a merge. Merges are added in history order, so of two that oppose each other the first decides.
func (l *Links) Add(merge *Record) {
	from, into := merge.Merged()
	if from, into = l.Survivor(from), l.Survivor(into); from == into {
		return
	}
	if l.into == nil {
		l.into = map[string]string{}
	}
	l.into[from] = into
}

// Survivor gives the key that stands for a key.
func (l *Links) Survivor(key string) string {
	for {
		next, ok := l.into[key]
		if !ok {
			return key
		}
		key = next
	}
}
