import { startPostgres } from "./processes.js";
import { testRecalls } from "./recalling.js";

testRecalls((site, name) => startPostgres(site, `${name}-postgres`));
