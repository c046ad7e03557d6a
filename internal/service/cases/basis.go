package cases

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"time"
)

// thisRelease differs between any two builds of different source, so no summary outlives the code that made it.
// The linker puts a hash of all its inputs, the build ID, near the start of every executable.
// A program that cannot read itself trusts no summary but its own.
var thisRelease = sync.OnceValue(func() string {
	const start = 64 << 10
	path, err := os.Executable()
	if err != nil {
		return rand.Text()
	}
	program, err := os.Open(path)
	if err != nil {
		return rand.Text()
	}
	defer program.Close()
	hash := sha256.New()
	if _, err := io.CopyN(hash, program, start); err != nil {
		return rand.Text()
	}
	info, _ := debug.ReadBuildInfo()
	fmt.Fprint(hash, info)
	return fmt.Sprintf("%x", hash.Sum(nil))
})

// zoneRules has what rulesOf has given for each zone.
var zoneRules sync.Map

// rulesOf is a hash of a zone's offsets over a century. Its name would not do: the machine's own is always called Local,
// and a country can change its rules.
func rulesOf(zone *time.Location) string {
	if rules, known := zoneRules.Load(zone); known {
		return rules.(string)
	}
	hash := sha256.New()
	for day := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC); day.Year() < 2100; day = day.Add(24 * time.Hour) {
		name, offset := day.In(zone).Zone()
		fmt.Fprint(hash, name, offset)
	}
	rules := fmt.Sprintf("%s %x", zone, hash.Sum(nil))
	zoneRules.Store(zone, rules)
	return rules
}
