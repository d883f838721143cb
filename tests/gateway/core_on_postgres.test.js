import { testCoreLedger } from "./core_ledger.js";
import { startPostgres } from "./processes.js";

testCoreLedger((site) => startPostgres(site, "east-postgres"));
