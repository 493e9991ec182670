// Command upgrade runs handsets during a rolling upgrade, and summarizes their records; see run.sh.
// It uses only the client API of the first release, so that it compiles against both versions.
package main

import (
	"log"
	"os"
)

func main() {
	switch {
	case len(os.Args) > 3 && os.Args[1] == "handsets":
		runHandsets(os.Args[2], os.Args[3:])
	case len(os.Args) > 2 && os.Args[1] == "report":
		printReport(os.Args[2:])
	default:
		log.Fatal("usage: upgrade handsets HOST:PORT,... CREDENTIALS_FILE... | upgrade report RECORD_FILE...")
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
