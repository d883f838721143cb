// The trials: each founds a small network of real processes, stages one attack or mistake, and holds the programs to a promise.
// ../PROMISES.md lists them. It exits with 0 only if all that it ran held.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	bin   = flag.String("bin", "../target/release", "the folder of trellis and trellis-lab")
	old   = flag.String("old", "", "the folder of an earlier release's programs, from which the upgrades start")
	sdk   = flag.String("sdk", "", "the folder of the built SDK, whose trials then run too")
	out   = flag.String("out", "../out/outside-check", "each run makes a folder in this one")
	jobs  = flag.Int("jobs", 4, "how many trials run at once")
	timed = flag.Bool("timed", false, "also run the trials that are long, or that need a machine with processors to spare")
	list  = flag.Bool("list", false, "print the names of the trials that would run, and run none")
)

type entry struct {
	name string
	run  func(*trial)
	// It is left out unless it is named, or -timed is given.
	timed bool
}

// The longest come first, so that they do not end the run alone.
var entries = []entry{
	{"gateway-liar", aGatewayBelievesOnlySeals, false},
	{"gateway-stall", aGatewayTakesOnNothingInAStall, false},
	{"gateway-treasury", treasuryOrdersArePaidOnce, false},
	{"gateway-reload", aReloadRevokesAndDropsNothing, false},
	{"gateway-image", aRestoredImagePaysNoKeyAgain, false},
	{"gateway-copy", aRunningCopyPaysNoKeyAgain, false},
	{"gateway-stale-refund", aCopyThatLagsDeniesNoRemittance, false},
	{"gateway-takings", aShopWithdrawsAllItsTakings, false},
	{"half-restart", aHalfInstalledRestartHaltsNothing, false},
	{"restart-advice", noAdviceUndoesARestart, false},
	{"account-bounds", accountsKeepTheirBounds, false},
	{"proved-restart", aProvedRestartLosesNothing, false},
	{"chosen-peers", aFirmGoesOnOnlyWithItsChosenPeers, false},
	{"old-backups", aQuorumOfOldBackupsForksNothing, false},
	{"stale-override", aStaleOverrideLiftsNoFence, false},
	{"relay", aRelayCapturesNoLink, false},
	{"withheld-seal", aWithheldSealKeepsNobodyOut, false},
	{"colleague", aColleagueCannotSteal, false},
	{"read-errors", badSectorsLoseNoLedger, false},
	{"protocol", anOldProgramStopsRatherThanFork, false},
	{"access", theAPIEnforcesItsRules, false},
	{"wallet-proofs", aWalletAcceptsOnlyWhatSealsProve, false},
	{"wallet-liar", aLyingNodeTakesNoMoney, false},
	{"wallet-draft", aDrafterSpendsNoCosignersMoney, false},
	{"retired-keys", twoRetiredKeysMisleadNoReader, false},
	{"issuer-returns", anIssuersOldMotionStaysVoid, false},
	{"junk", aLiarStoresNoMoreThanItsShare, false},
	{"gateway-new-books", newBooksPayNoKeyAgain, false},
	{"gateway-old-freeze", firstBooksKnowOfEarlierFreezes, false},
	{"gateway-absence", aGatewayOutlastsItsNodesAbsence, false},
	{"gateway-access", scopesAndPartnersAreEnforced, false},
	{"gateway-records", seedsFreezesAndRecordsHold, false},
	{"gateway-audit", replaysAreTheSameAndTamperingShows, false},
	{"gateway-restore", restoredBooksBelieNoAnswer, false},
	{"gateway-erasure", anErasureOutlastsARestore, false},
	{"gateway-hold", heldMoneyStaysPut, false},
	{"gateway-receipt", aReceiptProvesOnePayment, false},
	{"gateway-wind-up", aSponsoredFirmIsWoundUp, false},
	{"gateway-numbers", moneyFollowsANumberAtOnce, false},
	{"gateway-payee-token", aTokenPaysItsPersonOrNobody, false},
	{"gateway-price", anOldPriceEndsWithItsChange, false},
	{"gateway-approval", aPayoutWaitsForASecondToken, false},
	{"partner-recall", restoredBooksTakeNoPartnersWord, false},
	{"partner-desk", aLyingDeskTakesNoMoney, false},
	{"partner-sender", aLyingSenderGetsOnlyWhatWasAgreed, false},
	{"partner-payee", aLyingPayeeBeliesNoAnswer, false},
	{"partner-nonsense", nonsenseStopsNoGateway, false},
	{"sdk-keys", theSDKPaysEachKeyOnce, false},
	{"sdk-exchange", theSDKSignsOnlyWhatItAskedFor, false},
	{"sdk-proofs", withSDK(aWalletAcceptsOnlyWhatSealsProve), false},
	{"sdk-retired-keys", withSDK(twoRetiredKeysMisleadNoReader), false},
	{"absence", aLongAbsenceIsMadeUp, true},
	{"old-seals", aFloodOfOldSealsHoldsUpNoPayment, true},
	{"half-batches", batchesForSomeHoldUpNoPayment, true},
	{"laggard", aLiarKeepsNoLaggardBehind, true},
	{"overload", anOverloadIsRefusedAndShared, true},
	{"gateway-floods", floodsHoldUpNoCustomer, true},
	{"partner-flood", aPartnersFloodHoldsUpNoCustomer, true},
	{"upgrade", nodesAreUpgradedOneByOne, true},
	{"upgrade-together", nodesAreUpgradedTogether, true},
}

func main() {
	flag.Parse()
	chosen := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool {
		if flag.NArg() > 0 {
			return !slices.Contains(flag.Args(), e.name)
		}
		return e.timed && !*timed || strings.HasPrefix(e.name, "upgrade") && *old == "" || strings.HasPrefix(e.name, "sdk") && *sdk == ""
	})
	if flag.NArg() > 0 && len(chosen) != flag.NArg() || *jobs < 1 {
		log.Fatal("PROMISES.md has the names of the trials")
	}
	if *list {
		for _, e := range chosen {
			fmt.Println(e.name)
		}
		return
	}
	*bin = value(filepath.Abs(*bin))
	must(os.MkdirAll(*out, 0o755))
	dir := value(os.MkdirTemp(value(filepath.Abs(*out)), "trials-"))
	var all sync.WaitGroup
	var failed atomic.Int64
	places := make(chan struct{}, *jobs)
	for _, e := range chosen {
		places <- struct{}{}
		all.Add(1)
		go func() {
			defer func() { <-places; all.Done() }()
			if !attempt(e, filepath.Join(dir, e.name)) {
				failed.Add(1)
			}
		}()
	}
	all.Wait()
	fmt.Printf("%d passed, %d failed\n", int64(len(chosen))-failed.Load(), failed.Load())
	if failed.Load() > 0 {
		log.Fatalf("the folders and logs of the trials that failed are in %s", dir)
	}
	must(os.RemoveAll(dir))
}

// attempt tells a broken promise from a trial that could not be staged. Neither is a pass.
func attempt(e entry, dir string) (held bool) {
	t, began := &trial{dir: dir}, time.Now()
	defer func() {
		verdict := "held"
		switch failure := recover().(type) {
		case nil:
		case broken:
			verdict = "BROKEN: " + string(failure)
		default:
			verdict = fmt.Sprint("NOT TESTED: ", failure)
		}
		for _, undo := range slices.Backward(t.undo) {
			undo()
		}
		fmt.Printf("%-21s %4.0f s  %.1500s\n", e.name, time.Since(began).Seconds(), strings.Join(append([]string{verdict}, t.notes...), "\n    "))
		if held {
			os.RemoveAll(dir)
		}
	}()
	must(os.Mkdir(dir, 0o755))
	if e.run(t); !t.tooLongToReplay {
		t.judge()
	}
	return true
}

// broken is the panic by which a trial says that a promise did not hold.
type broken string

func require(holds bool, format string, arguments ...any) {
	if !holds {
		panic(broken(fmt.Sprintf(format, arguments...)))
	}
}

// staged ends a trial that has missed its aim.
func staged(holds bool, format string, arguments ...any) {
	if !holds {
		panic(fmt.Errorf(format, arguments...))
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func value[T any](v T, err error) T { must(err); return v }

// together runs the tasks at once, and passes on the panic of one that has failed.
func together(tasks ...func()) {
	ends := make(chan any, len(tasks))
	for _, task := range tasks {
		go func() { defer func() { ends <- recover() }(); task() }()
	}
	for range tasks {
		if failure := <-ends; failure != nil {
			panic(failure)
		}
	}
}
