package store

import "fmt"

// DamagedRecord is the line of a Damage report for a record whose key is still known.
func DamagedRecord(key string) string { return fmt.Sprintf("the record with key %x is damaged", key) }
