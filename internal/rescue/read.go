package rescue

import (
	"errors"
	"fmt"
	"os"

	"lifeboat/internal/folder"
	"lifeboat/internal/phone"
	"lifeboat/internal/rescue/bundle"
)

// Read merges one or more phones, each given as its folder or as a bundle's file.
func Read(paths []string) (*History, error) {
	var pool Pool
	for _, path := range paths {
		b, err := readPhone(path)
		if err == nil {
			err = pool.Add(b)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return pool.Merge()
}

func readPhone(path string) (bundle.Bundle, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		file, err := os.ReadFile(path)
		if err != nil {
			return bundle.Bundle{}, err
		}
		return bundle.Parse(file)
	}
	if !folder.IsPhone(path) {
		return bundle.Bundle{}, errors.New("it is not a phone's folder")
	}
	st, err := folder.ReadStore(path)
	if err != nil {
		return bundle.Bundle{}, err
	}
	defer st.Close()
	p, err := phone.Open(st, phone.Config{}) // its note of a new boot stays in memory
	if err != nil {
		return bundle.Bundle{}, err
	}
	return bundle.Of(p), nil
}
