package rescue

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// enrolmentsOf puts in the place of each device's folder those of all its enrolments in the site that is being rescued.
// It also gives the folders in which those devices keep other sites.
func enrolmentsOf(paths []string, k *kit.Kit) (own, foreign []string, _ error) {
	devices := make([][]string, len(paths))
	several := false
	for i, path := range paths {
		devices[i] = []string{path} // a file, or whatever else: it is judged when it is read
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			dirs, err := folder.Enrolments(path)
			if err != nil {
				return nil, nil, err
			}
			if len(dirs) > 0 {
				devices[i], several = dirs, several || len(dirs) > 1
			}
		}
	}
	if !several {
		return slices.Concat(devices...), nil, nil
	}
	sites := sitesOf(slices.Concat(devices...), k)
	site, err := commonSite(devices, sites, k)
	for _, dirs := range devices {
		joined := slices.ContainsFunc(dirs, func(dir string) bool {
			of, known := sites[dir]
			return known && (of == site || of == trust.Key{})
		})
		for _, dir := range dirs {
			if other, known := sites[dir]; known && joined && other != site && other != (trust.Key{}) {
				foreign = append(foreign, dir)
			} else {
				own = append(own, dir)
			}
		}
	}
	return own, foreign, err
}

// sitesOf leaves out blank stores and unreadable files. A store that has lost the name of its site may be of any, and has the zero key.
func sitesOf(paths []string, k *kit.Kit) map[string]trust.Key {
	sites := map[string]trust.Key{}
	var files *consent
	for _, path := range paths {
		var site trust.Key
		if !folder.IsPhone(path) {
			if files == nil {
				files = new(gatherConsent(paths, dealerOf(k)))
			}
			b, _ := readPhone(path, *files)
			site = b.Site
		} else if st, err := folder.ReadStore(path, nil); err == nil {
			if site, err = phone.SiteOf(st); err != nil && phone.LostIdentity(st) {
				sites[path] = trust.Key{}
			}
			_ = st.Close() // it was only read
		}
		if site != (trust.Key{}) {
			sites[path] = site
		}
	}
	return sites
}

// commonSite is the kit's, or else the one that the most devices have joined. It does not guess between two.
func commonSite(devices [][]string, sites map[string]trust.Key, k *kit.Kit) (site trust.Key, _ error) {
	if k != nil {
		return k.Site(), nil
	}
	joined, most := map[trust.Key]int{}, 0
	var choices []string
	for _, dirs := range devices {
		met := map[trust.Key]bool{}
		for _, dir := range dirs {
			if of := sites[dir]; of != (trust.Key{}) {
				choices = append(choices, fmt.Sprintf("%s (site %s)", folder.Alone(dir), kit.Code(of)))
				met[of] = true
			}
		}
		for of := range met {
			if joined[of]++; joined[of] > most {
				site, most = of, joined[of]
			}
		}
	}
	for other, n := range joined {
		if n == most && other != site {
			return site, fmt.Errorf("these devices have joined several sites; add a phone of only the one that you want, give its kit, or name its folders among %s",
				strings.Join(choices, ", "))
		}
	}
	return site, nil
}
