import { testCoreLedger } from "./core_ledger.js";
import { sqliteFile } from "./processes.js";

testCoreLedger((site) => sqliteFile(site, "east"));
