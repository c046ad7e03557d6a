// Command stores runs Lifeboat's storage workloads on its own log, on Pebble and on bbolt.
//
//	go run . log|pebble|bbolt server|phone|fleet
package main

import (
	"fmt"
	"log"
	"os"
)

func main() {
	if len(os.Args) != 3 || engines[os.Args[1]] == nil || workloads[os.Args[2]] == nil {
		log.Fatal("usage: stores log|pebble|bbolt server|phone|fleet")
	}
	dir := must(os.MkdirTemp("", "stores"))
	defer os.RemoveAll(dir)
	fmt.Println(os.Args[1:], workloads[os.Args[2]](engines[os.Args[1]], dir))
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
