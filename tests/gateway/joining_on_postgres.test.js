import { testJoining } from "./joining.js";
import { startPostgres } from "./processes.js";

testJoining((site) => startPostgres(site, "postgres"));
