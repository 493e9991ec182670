// Command upgrade runs handsets during a rolling upgrade, and checks their records; see run.sh.
// It uses only the client API of the previous release, so that it compiles against both versions.
package main

import (
	"errors"
	"log"
	"os"
)

func main() {
	switch {
	case len(os.Args) > 3 && os.Args[1] == "handsets":
		runHandsets(os.Args[2], os.Args[3:])
	case len(os.Args) > 2 && os.Args[1] == "report":
		records := readRecords(os.Args[2:])
		exitOnError(errors.Join(printReport(records), checkOutcomes(records)))
	case len(os.Args) > 4 && os.Args[1] == "fetch":
		exitOnError(fetchStoredBursts(os.Args[2], os.Args[3], readRecords(os.Args[4:])))
	default:
		log.Fatal("usage: upgrade handsets HOST:PORT,... CREDENTIALS_FILE... | upgrade report RECORD_FILE... | " +
			"upgrade fetch HOST:PORT CREDENTIALS_FILE RECORD_FILE...")
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
