package handset

import (
	"errors"
	"math/rand/v2"
	"os"
)

const diskPage = 4096

// CopyTo copies the phone's folder as it is at one instant.
func (h *Handset) CopyTo(dir string) (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.host == nil {
		return errors.New("the phone is gone")
	}
	h.halt()
	defer func() { err = errors.Join(err, h.serve()) }()
	h.store.SetNoSync(false)
	defer h.store.SetNoSync(true)
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(h.cfg.Dir)))
}

// Corrupt damages the folder of a phone that is off. The amount is how many bits are flipped, how many bytes are cut
// from the newest file, or how many 4 KiB pages are zeroed. Below 1, it is a share of those.
func (h *Handset) Corrupt(mode string, amount float64, random *rand.Rand) error {
	paths, err := h.segments()
	if err != nil || len(paths) == 0 {
		return err
	}
	files := make([][]byte, len(paths))
	total := 0
	for i, path := range paths {
		files[i], err = os.ReadFile(path)
		if err != nil {
			return err
		}
		total += len(files[i])
	}
	damage(files, total, mode, amount, random)
	for i, path := range paths {
		err = errors.Join(err, replaceFile(path, files[i]))
	}
	return err
}

func damage(files [][]byte, total int, mode string, amount float64, random *rand.Rand) {
	count := func(of int) int {
		if amount < 1 {
			return min(of, max(1, int(amount*float64(of))))
		}
		return min(of, int(amount))
	}
	anywhere := func() ([]byte, int) {
		i := 0
		at := random.IntN(total)
		for ; at >= len(files[i]); i++ {
			at -= len(files[i])
		}
		return files[i], at
	}
	switch last := &files[len(files)-1]; mode {
	case "truncate_tail":
		*last = (*last)[:len(*last)-count(len(*last))]
	case "bit_flips":
		for range count(total) {
			file, at := anywhere()
			file[at] ^= 1 << random.IntN(8)
		}
	case "zero_pages":
		for range count((total + diskPage - 1) / diskPage) {
			file, at := anywhere()
			at -= at % diskPage
			clear(file[at:min(len(file), at+diskPage)])
		}
	}
}
