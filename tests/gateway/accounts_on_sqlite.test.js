import { testAccounts } from "./accounts.js";
import { sqliteFile } from "./processes.js";

testAccounts((site) => sqliteFile(site, "north"));
