// Package e2e tests the real binary as an operator would use it: with processes, loopback sockets and folders.
package e2e
