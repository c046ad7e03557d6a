package cases

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
)

// namePrefix is followed by a patient's key. The value is a rank, which is greater for those to list first, and then
// the text to search.
const (
	namePrefix = "name/"
	rankBytes  = 9
)

// mostMatches is how many patients a search by name describes.
const mostMatches = 50

// A Match is a patient whom a search by name found.
type Match struct {
	Key string `json:"key"`
	identity.Identity
	InCare bool            `json:"in_care"`
	Place  stays.Place     `json:"place"`
	Stays  []stays.Summary `json:"stays"`

	rank string
}

// Matches answer a search by name. Patients in care come first, and then those who arrived last.
type Matches struct {
	Standing server.Standing `json:"standing"`
	Zone     string          `json:"zone"`
	Patients []*Match        `json:"patients"`
	// More is how many others fit.
	More int `json:"more"`
}

func (to items) addName(c clinic.Case) {
	if c.Withdrawn {
		return
	}
	rank := make([]byte, rankBytes)
	if c.InCare() {
		rank[0] = 1
	}
	if len(c.Stays) > 0 {
		binary.BigEndian.PutUint64(rank[1:], uint64(max(c.Stays[len(c.Stays)-1].Arrived, 0)))
	}
	item := slices.Concat(rank, []byte(identity.SearchText(c.Keys, c.Name, c.Alias)))
	for _, naming := range c.Namings {
		if naming.Name != c.Name || naming.Alias != c.Alias {
			item = append(append(item, ' '), identity.SearchText(nil, naming.Name, naming.Alias)...)
		}
	}
	to[namePrefix+c.Key] = item
}

// Find gives the patients, of all who have ever come, whose names, alias and wristbands have every word of some text.
// If the charts have not all been read by a deadline, the error is a Progress.
func (x *Index) Find(ctx context.Context, text string, deadline time.Time) (found Matches, _ error) {
	if len(text) > longestAsked || !strings.ContainsFunc(text, isWordy) {
		return found, Refusal{errors.New("give part of a name or a wristband, of at most 200 bytes")}
	}
	var wanted [][]byte
	for _, word := range identity.SearchWords(text) {
		wanted = append(wanted, []byte(word))
	}
	err := x.all.read(ctx, patience{until: deadline}, func(r *reading) error {
		found = Matches{Standing: r.Standing(), Zone: daily.ZoneName(r.Now), Patients: []*Match{}}
		err := r.stored.Scan(namePrefix, func(key string, value []byte) error {
			if !slices.ContainsFunc(wanted, func(word []byte) bool { return !bytes.Contains(value[rankBytes:], word) }) {
				found.add(key[len(namePrefix):], string(value[:rankBytes]))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return wake.Each(ctx, found.Patients, foldsAtOnce(), func(_ context.Context, match *Match) error {
			site, read := WithKin(r.site, r.read, r.Kin)
			within, _ := site.Within(read, clinic.Need{SkipLeft: true})
			sum, err := within.Find(match.Key)
			match.Identity, match.InCare, match.Place, match.Stays = sum.Identity, sum.InCare(), sum.Place, sum.Stays
			return err
		})
	})
	return found, err
}

func (m *Matches) add(key, rank string) {
	at := len(m.Patients)
	for at > 0 && m.Patients[at-1].rank < rank {
		at--
	}
	m.Patients = slices.Insert(m.Patients, at, &Match{Key: key, rank: rank})
	if len(m.Patients) > mostMatches {
		m.Patients = m.Patients[:mostMatches]
		m.More++
	}
}
