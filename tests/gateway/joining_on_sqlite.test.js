import { testJoining } from "./joining.js";
import { sqliteFile } from "./processes.js";

testJoining((site) => sqliteFile(site, "north"));
