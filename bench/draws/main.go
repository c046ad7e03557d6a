// Draws measures how much of a site's history comes back against the number of phones that answer. It reads the
// phones' folders of a site that `lifeboat drill --site` has kept, and prints CSV.
package main

import (
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/share"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/storage/folder"
)

func main() {
	draws := flag.Int("draws", 100, "how many sets of phones to draw of each size")
	seed := flag.Uint64("seed", 1, "the seed of the draws")
	flag.Parse()
	phones, err := readSite(flag.Arg(0))
	if err == nil {
		err = csv.NewWriter(os.Stdout).WriteAll(curve(phones, *draws, rand.New(rand.NewPCG(*seed, 0))))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func readSite(dir string) (phones []pool.Holding, err error) {
	folders, _ := filepath.Glob(filepath.Join(dir, "phones", "*")) // a name that is a bad pattern matches nothing
	if len(folders) == 0 {
		return nil, errors.New("usage: draws [-draws N] [-seed N] SITE, where SITE/phones has the phones' folders")
	}
	for _, name := range folders {
		held, err := readPhone(name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		phones = append(phones, held)
	}
	return phones, nil
}

// readPhone leaves out slices and the outbox.
func readPhone(dir string) (pool.Holding, error) {
	st, err := folder.ReadStore(dir, nil)
	if err != nil {
		return pool.Holding{}, err
	}
	defer st.Close()
	runs := runstore.Open(st).Holdings()
	id, err := phone.IDOf(st)
	return pool.Holding{Index: runs.Index, Essential: runs.Essential, Bodies: runs.Whole, Shares: share.Open(st).Items(), Enrolment: id}, err
}

// curve has a row for each number of phones, up to the first at which every draw brings back everything.
func curve(phones []pool.Holding, draws int, random *rand.Rand) [][]string {
	all := float64(pool.Recover(phones, 0).Index.FromStart().Len())
	rows := [][]string{{"phones", "mean", "worst", "essentials_mean", "essentials_worst", "draws_complete"}}
	for size := 1; size <= len(phones); size++ {
		var bodies, essentials []float64
		complete := 0
		for range draws {
			random.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
			yield := pool.Recover(phones[:size], 0)
			bodies = append(bodies, float64(yield.Bodies.Len())/all)
			essentials = append(essentials, float64(yield.Essential.Len())/all)
			if yield.Bodies.Len() == int(all) {
				complete++
			}
		}
		rows = append(rows, []string{
			fmt.Sprint(size), rounded(mean(bodies)), rounded(slices.Min(bodies)), rounded(mean(essentials)), rounded(slices.Min(essentials)), fmt.Sprint(complete),
		})
		if complete == draws {
			break
		}
	}
	return rows
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func rounded(part float64) string { return fmt.Sprintf("%.5f", part) }
