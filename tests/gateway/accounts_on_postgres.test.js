import { testAccounts } from "./accounts.js";
import { startPostgres } from "./processes.js";

testAccounts((site) => startPostgres(site, "postgres"));
